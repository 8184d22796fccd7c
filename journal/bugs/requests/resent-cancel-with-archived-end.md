# A resent cancel never ended if only its final report was archived

**Found by.** The simulator.

**Symptom.** In seed 932,942 on fce791d, with 1 s of retention, a resent cancel of another site's order got `CANCEL_PENDING` and nothing
more.

**Cause.** The library's status query returned `CANCEL_PENDING` without the `CANCELLED` of the other site's log, which retention cuts
separately. The library took that for a complete status.

**Fix.** A status that has only `CANCEL_PENDING`, from no later than 1 s after the archived events, fails with `HISTORY_EXPIRED`. The resent
cancel then gets `OUTCOME_UNKNOWN`.

**Test.** `ResentCancelTest.outcomeIsUnknownIfOnlyTheFinalReportIsArchived`.

**Cost.** Nothing.
