# A retried mass cancel ended a later posting, after 1,024 refusals or one by the engine

**Found by** an independent tester (a model). A nearly full disk refused 1,100 mass cancels of a session. After 1,099 retries a posting was accepted, and the last retry cancelled it.

**Cause.** The gateway [remembers the refused ids](requests-overtake-refused-mass-cancel.md), and dropped those beyond 1,024. By reading, the engine's own refusal at a full queue of deferred cancels had the same
effect on the requests that were already behind it in the log.

**Fix.** Beyond 1,024 ids, only the timeout of 2 s ends the refusal of the session's postings and orders. From rules version 7 the engine takes every mass cancel that the leader has admitted. The leader
already bounds that queue by the node's memory, and its refusal covers what is in transit.

**Rejected.** An unbounded set would let a session grow the gateway's heap.

**Test.** `RefusedMassCancelTest.postIsRefusedBeforeTheLastOfManyRetries`, and `MassCancelArrivalTest.fullDeferralQueueTakesAMassCancelThatTheLeaderHasAdmitted`.
**Cost.** After more than 1,024 refusals, postings stay refused for the rest of the 2 s although all were retried.
