# Most of the audit's FIX requests tested nothing

An independent tester (a model) found it in 0.7.0: 74% of them got `OUTCOME_UNKNOWN`, which the audit accepts.

**Cause.** The sessions kept sending while their gateway restarted, and the gateway rejects what an engine queued meanwhile. On a busy host the gateway was also killed again before the sessions had logged on.

**Fix.** A session pauses after 20 requests without an answer, and three of four uptimes start at the logons. The run logs the share of resent requests. Two checks are stricter too:

- `OUTCOME_UNKNOWN` is accepted only for a request that was first sent before the current Logon.
- The fills of all earlier quotes count towards an answered quote's size. The check took only the largest, and so excused [a real bug](fix-quote-size-on-slow-link.md).

In one run of 90 s on a busy host, 106 of 1,323 requests then got `OUTCOME_UNKNOWN`.

**Failed attempt.** Pausing only while disconnected still left 72% in one run, whose gateway was killed before it had read its connections.

**Test.** `FixCheckTest.addsUpFillsOfEarlierQuotes`.
