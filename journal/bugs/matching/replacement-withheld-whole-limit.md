# A replacement site withheld a firm's whole limit

An independent tester (a model) found it on real processes.

**Symptom.** A limit was lowered on the day after a site's retirement. At the replacement, orders of 1,000 expired with nothing used.

**Cause.** A replacement withholds half of each reduction that its predecessor did not settle. It did so on a day of which the predecessor had no share, and so no debt.

**Fix.** A survivor that saw the closure over an hour before the day began tells the replacement that the reductions are settled. The replacement adopts that only up to the reduction that it knows itself,
and only while it has no share. The survivors then stop withholding for it, too.

Two simpler ways were unsafe. The replacement cannot decide by itself, because a snapshot does not carry the time of the closure. And a survivor must not record the site as settled: that outlasts the day,
and a partitioned replacement would start the next one with a third of the higher limit.

**Test.** `DailyLimitScenarioTest.replacementWithholdsNothingForAPredecessorWithoutAShare`. `replacementDoesNotSettleTheDebtOfItsPredecessor` still passes.
