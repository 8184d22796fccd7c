# A suspended posting resumed and filled after its accepted cancel

**Found by.** An independent tester (a model).

**Symptom.** A site restarted during a cut and accepted 20,000 cancels, which it could not log yet. At the heal, another site resumed the
suspended postings and filled one, 5 s after its cancel.

**Cause.** The heartbeat stopped reporting the home as silent once it was allowed to log. The other site took that as proof that the log
held every cancel, while the deferred ones were still being logged.

**Fix.** The heartbeat stays silent while the shard holds a deferred cancel.

**Test.** `CancelDuringOutageScenarioTest.suspendedPostingDoesNotResumeBeforeItsDeferredCancelIsLogged`.

**Cost.** After such an outage, the site counts as cut off until it has logged those cancels.
