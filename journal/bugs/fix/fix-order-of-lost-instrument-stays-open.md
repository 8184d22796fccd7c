# After a restore, a FIX order of a later instrument stayed open

An independent tester (a model) found it in 0.7.0. The instrument had been loaded after the backup. The order got no 150=4, and a mass status listed it until that load was repeated.

**Cause.** The gateway cancels an order whose events were lost, and ends it on the answer. The restored venue refused that cancel as `UNKNOWN_INSTRUMENT`, so it stayed open for the next logon.

**Fix.** Such a cancel stores the lost event, and one query for each instrument asks whether the venue knows it. If not, the order ends with 150=4 and `HISTORY_LOST`.
An unknown instrument alone would not do: a site that has not heard of a new one says that too, while the order is live at another.

**Failed attempt.** The first fix waited for the cancel's refusal. The client library retries that for 30 s, during which the order was still listed as open.

**Tests.** `QuoteOutcomeTest.aSideEndsIfARestoreHasRemovedItsInstrument` and the test after it.
