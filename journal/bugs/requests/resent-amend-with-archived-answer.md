# A resent amend never ended if its final report was archived

**Found by** an independent tester (a model), in simulator seed 730,278.

**How it showed.** An application resent an old amend of another site's posting. It received `AMEND_PENDING`, and nothing more.

**Cause.** Retention cuts each origin log at its own point. The local log still held the amend's first event, but the home's log had
lost the final one. The search reached the end of history, as it does for an amend that is still pending.

**Fix.** The resend of a forwarded amend gets `OUTCOME_UNKNOWN` if an event after its first one may be archived.

**Test.** `RequestStatusScenarioTest.theResendOfAnAmendWhoseRemoteAnswerIsArchivedEndsAsUnknown`.

**Cost.** Up to three more history reads for such a resend. Near the retention limit, it can get `OUTCOME_UNKNOWN` although its final
report is retained.
