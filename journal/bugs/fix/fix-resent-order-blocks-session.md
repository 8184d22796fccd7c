# A resent FIX order blocked its session

An independent tester (a model) found it before 0.6.0. After a restart, a reset and 300,000 quotes, one order with PossResend delayed the next one by 16 s.

**Cause.** The search for an unknown first copy read the history since the logon, although the gateway had seen those reports.

**Fix.** It starts at the latest resume token, which is saved every 10 s.

**Test.** `UnknownOrderCheckTest`.

**Cost.** Nothing.
