# A replace, or an order behind a gap, was placed 40 s late

An independent tester (a model) found it in 0.5.0. A trader's replace was placed after an outage of 45 s, and an IOC order after a
sequence gap of 40 s.

**Cause.** A replace starts with a cancel, which never times out, and its second step checked no age. A message that is queued
behind a gap has no OrigSendingTime.

**Fix.** The second step is dropped once the replace has timed out. A message's wait in the gateway counts toward its age.

**Test.** `TraderReplaceTest.aReplaceWhoseCancelTookOver30SecondsIsNotPlaced`,
`BlockedSessionTest.theWaitBehindAGapCountsTowardTheAgeOfAnOrder`.

**Cost.** None.
