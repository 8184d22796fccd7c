# A replace that timed out left its posting live

An independent tester (a model) found it in 0.5.0. With the gateway's site down, a replace was rejected after 30 s, and the
posting filled at its old price elsewhere.

**Cause.** The posting was cancelled only if the replace might have run.

**Fix.** It is also cancelled if the replace timed out unsent. The client library relays that cancel to another site.

**Test.** `DealerReplaceTest.aReplaceThatTimesOutUnsentCancelsItsPosting`.

**Cost.** None.
