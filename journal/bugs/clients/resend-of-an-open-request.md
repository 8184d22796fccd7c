# A resend of an open request was rejected, or inherited the application's timeout

**Found by** an independent tester (a model).

**Symptom.** With another `ClientReference`, it got `REQUEST_ID_REUSED` while the order filled. After `getOutcome().orTimeout(...)` on the first handle, it failed at once with that timeout.

**Cause.** The library compared requests with the records' `equals`, which includes the reference. And it forwarded the first handle's futures, which the application can complete.

**Fix.** `Request.isSameRequest` compares what the venue does. A handle keeps its results beside its futures, and publishes them to every handle of the request.

Returning a copy of each future was rejected, because it allocates three more per request.

**Cost.** Four more fields per handle.

**Test.** `RequestHandleTest.aResendWithAnotherClientReferenceGetsTheOutcomeThatTheFirstHandleGaveUpOn`.
