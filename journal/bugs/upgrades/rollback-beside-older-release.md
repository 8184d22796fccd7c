# A restore went undetected while the other sites ran 0.5.0

**Replaced.** [Verified disks](../../decisions/verified-disks.md) removed this bug's cause, and the start counts with it. The rest describes release 0.6.0.

**Found by.** An independent tester (a model). The first upgraded site was restored from its backup and upgraded again. It filled, but no instrument,
secret or limit could be changed afterwards. No release has the fault.

**Cause.** Release 0.5.0 stores a site's start count but has no command that reports it, so the check passed. The site then logged the same count again. It never imports
its own lost start, so its control log never equalled another site's, which a change of reference data waits for.

**Fix.** The lost start is in the other site's control log, which this site fetches anyway. It now reads that log to its head before it raises the count, and
counts as rolled back if it finds a higher one.

**Rejected.** Importing the lost start afterwards. That hides a restore that may have lost fills.

**Test.** `SiteRollbackScenarioTest.backupFromBeforeTheLastStartFillsNothingAlthoughNoOtherSiteReportsStartCounts`.

**Cost.** Beside a site on 0.5.0, a start first fetches the operator changes that it has missed.
