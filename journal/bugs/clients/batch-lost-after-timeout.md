# A batch was lost after `get` timed out

**Found by.** An independent tester (a model).

**Symptom.** A loop on `nextBatch().get(500, MILLISECONDS)` received 0 of 10 events.

**Cause.** A `get` that times out leaves its future pending. The next batch completed that future, and the token moved past it.

**Fix.** `BatchFuture` records that its reader left, and `nextBatch` then returns it again. Returning any pending future is not enough,
because the batch can arrive between the timeout and the next call. Cancelling the future at the timeout would break programs that wait on
it again.

**Test.** `BatchTimeoutTest`.

**Cost.** None.
