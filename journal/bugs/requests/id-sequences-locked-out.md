# Legal id sequences locked each other out

Found by an independent tester (a model). Without a fault, new orders got `OUTCOME_UNKNOWN` for a counter from 10^15 beside the clock, and for counters beside one that starts at 1.

**Cause.** `EvictedIds` joined all ids between half the time and the time. It also ranked gaps by relative width, by which the ids 1, 2, 3 are far apart and each kept a range.

**Fix.** Under rules version 5, only ids of the last 30 days count as clock readings. Gaps below 4,096 merge first, and no gap is measured against an id below 2^26.

**Alternatives and mistakes.** Absolute width alone joins two counters before two readings of a fine clock.
Random ids, more than 16 sequences and clocks over 20 s apart stay open. An exact set of evicted ids grows without bound, any bounded superset holds
unused ids, and running one of those could trade twice. Two tests in `EvictedIdsTest` that are expected to fail show it.

Two later ideas were rejected. Running an id that `NewRequestId` announces would trade twice if a paused node forwards the first copy after its resend has been evicted.
Deriving `nextRequestId` from the node's clock covers neither random ids nor counters, and one node with a clock in the future would lock a restarted process out.

No bounded state can be exact. With b bits per account and more than 2^b possible sets of evicted ids, two sets share one state. An id that is in only one of them must not run in that case,
so it is refused in the other, where it is new. The history is no exact set either, because retention removes its oldest part. `OUTCOME_UNKNOWN` is the only answer that is true in both.

**Test.** `EvictedIdsTest.denseSequencesDoNotLockEachOtherOut` and `sparseCountersDoNotLockEachOtherOut`.

**Cost.** None. Ranges that were joined before the upgrade stay joined.
