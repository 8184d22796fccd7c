# A site filled a posting after it had accepted the mass cancel

**Found by** an independent tester (a model). Cut-off site a accepted eight mass cancels and a posting. Site b then accepted a mass cancel, and filled that posting at the heal.

**Cause.** [Evicting by acceptance](backlog-evicts-latest-mass-cancel.md) can evict any recent slot, but the index of the merged slot was still computed from the evicted one.
The merge overwrote b's mass cancel, which then counted as known to a. The simulator's clients send too few mass cancels to show it.

**Fix.** The merged slot depends only on the sites that logged a copy.

**Tests.** `EarlyMassCancelTest.olderMassCancelsInABacklogDoNotReplaceALaterOne`, and `MassCancelBurstTest`, which compares a scope with a plain list under random bursts. **Cost.** Nothing.
