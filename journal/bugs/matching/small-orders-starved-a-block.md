# Small orders starved a block

An independent tester (a model) found it on real processes, with no fault.

**Symptom.** With 100,000,000 offered, a FOK order for 60,000,000 expired, and an IOC order paid 101 for 100. It took 50 orders of 1,000 a second at the block's site, or at both peers.

**Cause.** The peers sent exactly what was missing, which the next small fill made too little. And the larger holder was to send, but each peer saw its own fills before the other's, and took itself for the smaller.

**Fix.** A short site also gets a third of what the claims leave, and the peers give so that they end with equal surpluses. Options and costs are in [the decision](../../decisions/contended-claims.md).

**A wrong guess.** A peer skips a part that is small beside the margin. At first both parts could be that small, when a holding was short only by the minimum fill quantity. The uncontended property found it.

**Tests.** `ContendedClaimTest.blockFillsAfterOneRoundTripAmidSmallOrders` and `CentralBookPropertyTest`.
