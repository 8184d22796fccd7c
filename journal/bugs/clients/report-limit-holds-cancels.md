# A used-up report limit held back cancels and queries

**Found by** an independent tester (a model).

**Symptom.** A connection sent `LimitReports(0)` and subscribed. Its cancels never ran, and its posting filled.

**Cause.** Requests wait for their stream to start, and the gateway asked for no page of a session without room.

**Fix.** The page that starts a stream has no reports, so it needs no room.

**Cost.** None.

**Test.** `ReportLimitTest.aCancelRunsIfTheLimitIsReachedBeforeTheStreamStarts`.
