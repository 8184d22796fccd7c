# The id of a deferred mass cancel could be reused without a refusal

**Found by** an independent tester (a model). A site that had restarted while cut off accepted two mass cancels with id 1, 8 s apart. A posting that
another site accepted between them stayed live after the heal.

**Cause.** A shard remembered an id only once it had logged the mass cancel. It queued the second one too, and later dropped it as a repeat.

**Fix.** From rules version 5 the queue has an index of its mass cancels, and a queued id counts as known.

**Test.** `MassCancelAcceptanceTest.idOfADeferredMassCancelIsRefused`. **Cost.** One table in the snapshot.
