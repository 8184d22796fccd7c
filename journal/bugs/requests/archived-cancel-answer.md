# The resend of an archived cancel was retried for ever

Found by the simulator. Once random seeds resent final cancels, one in 300 had a resend that never ended.

**Cause.** A quiet shard still remembered the cancel, but retention had archived its answer. The node said `OUTCOME_UNKNOWN`, after which the library always retries a cancel.

**Fix.** The node answers `HISTORY_EXPIRED`, and the library ends the cancel as `OUTCOME_UNKNOWN`, with a detail that says that it has run.

**Test.** `RequestStatusScenarioTest.theResendOfACancelWhoseAnswerIsArchivedEndsAsUnknown`.

**Cost.** An older library reports that resend as rejected with `HISTORY_EXPIRED`.
