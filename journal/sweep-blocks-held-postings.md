# One account's continuous sweep keeps other accounts' postings held

**Found by** an independent tester (a model). It is open.

**Symptom.** Two dealers had held postings at a heal. One had 100,000 other postings, and sent 200 mass cancels a second for a third instrument.
The other dealer's posting resumed when those stopped after 20 s, instead of after 1 s.

**Cause.** The first scope in the queue is decided only once its whole account is swept, and each mass cancel restarts that sweep.
It [moves to the end of the queue](mass-cancels-block-held-postings.md) only for a mass cancel of the same scope.

**Attempts.** None.

**Test.** `HeldPostingTest.continuousSweepOfAnotherAccountDoesNotPostponeTheDecision`, expected to fail.
