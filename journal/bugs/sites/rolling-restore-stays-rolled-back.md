# A site whose disks are restored in turn stays rolled back

**Replaced.** [Verified disks](../../decisions/verified-disks.md) removed this bug's cause, and the start counts with it. The rest describes release 0.6.0.

**Open.** Found by an independent tester (a model), in two of two runs.

**Symptom.** The operator restored the current disks of a rolled-back site one node at a time. `status` advised emptying the first two, and the
site refused every order after the third. A restart of the whole site ended that.

**Cause.** By reading: each restarted node adopts `ROLLED_BACK` from a running peer, so the state outlives the disks that it describes.

**Done so far.** `status` and the manual say to stop all nodes first, and to keep such a directory. No fix of the cause has been tried.

**Test.** `SiteRollbackScenarioTest.siteFillsAfterItsCurrentDisksAreRestoredInTurn` is expected to fail.
