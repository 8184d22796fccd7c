# One account's continuous sweep keeps other accounts' postings held

**Found by** an independent tester (a model).

**Symptom.** Two dealers had held postings at a heal. One had 100,000 other postings, and sent 200 mass cancels a second for a third instrument.
The other dealer's posting resumed when those stopped after 20 s, instead of after 1 s.

**Cause.** The first scope in the queue was decided only once its whole account was swept, and each mass cancel restarts that sweep.
It [moved to the end of the queue](mass-cancels-block-held-postings.md) only for a mass cancel of the same scope.

**Fix.** A scope that waits only for its sweep moves to a second queue, whose scopes are reviewed in turn. Moving it to the end of the first queue would have put it behind scopes that wait for a cut-off site.
The sweeping account's own held postings still wait for a pause in its mass cancels.

**Test.** `HeldPostingTest.continuousSweepOfAnotherAccountDoesNotPostponeTheDecision`. **Cost.** One queue per shard. Only rules version 5 holds postings.

**Since.** [Rules version 6](../../decisions/mass-cancel-on-arrival.md) removed the cause. `MassCancelArrivalTest` replaced the expected failure.
