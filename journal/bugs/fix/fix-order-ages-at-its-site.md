# The wait for the site did not count towards the age of a FIX order

**Found by** an independent tester (a model). An order that was 28 s old waited another 21 s for a node, and filled.

**Cause.** The request timeout started at zero for each message, logon and replacement.

**Fix.** The request stores the age of its message, and `Session.sendWithAge` shortens the timeout by it. The library sends no expired request. A copy that is already in the socket of a paused node can still run before its cancel.

**Test.** `RequestAgeTest` and `InitialAgeTest`. A test with three real sites proved nothing, because the restarted node refused the order anyway.

**Cost.** A new field in stored requests.

**Closed in 0.7.0.** An order that expired in the socket of a paused node still filled. It now carries its expiry time, which the engine enforces (`PausedNodeTest`).
