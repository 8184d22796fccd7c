# Closing a session silently ended the repeat of a cancel

**Found by** reading. After a lost connection the library repeats accepted cancels, in case their site was lost with them. An application that
closed the session meanwhile, to open another elsewhere, was not told that the repeat had not been answered.

**Fix.** `SessionListener.onCancelRepeatAbandoned` names each such cancel. `OUTCOME_UNKNOWN` would contradict an acceptance that was true, and programs
would see rejections of requests that they had finished hours ago.

**Test.** `CancelAdmissionTest.closingReportsEachUnansweredRepeat`. **Cost.** None.
