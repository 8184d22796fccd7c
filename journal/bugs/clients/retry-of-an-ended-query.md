# The client retried a query that had ended

Found by an independent tester (a model), as a `NullPointerException` in the client's log during an outage. The session continued.

**Cause.** A query that timed out or was abandoned in the 100 ms between a refusal and its retry stayed in the retry queue.

**Fix.** `PendingQueries` removes it from that queue too.

**Test.** `QueryLifecycleTest.queryThatTimesOutBeforeItsRetryIsNotSentAgain`.

**Cost.** None.
