# A paused FIX gateway placed its stored orders at any age

**Found by** an independent tester (a model). A gateway was paused for 45 s during an order flow. IOC orders then filled 45 to 52 s after they were sent, although the limit is 30 s.

**Cause.** The age was computed when the request was stored. Neither the wait for the sync of the redo log nor that in the client library's task queue was added.

**Fix.** Both waits are measured on the monotonic clock, and count. The library sends no request whose age has reached its timeout.
In the tester's case, eight orders were then rejected and none filled late.

**Test.** `RequestAgeTest.theWaitForTheCommitCounts` and `TaskQueueAgeTest`.

**Cost.** Four clock readings for each request.
