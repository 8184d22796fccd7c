# A mass cancel was refused because its own relayed copy arrived first

**Found by** an independent tester (a model), before the release. A session with a relay delay of 200 ms sent one mass cancel to a node that
paused for about 1 s. It ended as `OUTCOME_UNKNOWN` in 6 of 6 attempts. The library of 0.5.0 reported `REQUEST_ID_REUSED` in 5 of 6.

**Cause.** The [refusal of reused ids](mass-cancel-with-reused-id.md) assumed that a first copy runs first. It carries no mark of a resend, and its
shard had already imported the relayed copy.

**Fix.** A known id is no error if only other sites have logged it, and the first of them accepted it within 30 s. That rule serves released clients. From schema version 4
the copy is refused, and the library, which knows that it has relayed it, sends it again as a resend.

**Test.** `MassCancelAcceptanceTest.firstCopyOfAnEarlierSchemaIsAcceptedAfterItsRelayedCopyWasImported`.

**Cost.** An id that a released client reuses at another site within 30 s is accepted and ends nothing, as in 0.5.0.
