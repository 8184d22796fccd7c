# A TradeReader lost the batch of a future that had timed out

**Found by** an independent tester (a model).

**Symptom.** After a timeout or a cancellation of `nextBatch()`, the reader ended with 0 of 500 trades, and its end token covered them.

**Cause.** It removed the trades whether or not the future still took them. The [same mistake](batch-lost-after-timeout.md) had been fixed only in `EventSubscription`.

**Fix.** The read has a future of its own, and each `nextBatch()` returns its result until one has delivered it. `BatchFuture` serves both classes.

**Cost.** One more future per batch.

**Test.** `TradeReaderTest`.
