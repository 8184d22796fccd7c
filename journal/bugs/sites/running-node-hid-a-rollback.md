# A removed node that kept running hid a rollback

**Found by** an independent tester (a model).

**Symptom.** All members of a site were restored from a backup that lacked one start, while a removed node kept running. The site filled again:
traders held 990 of a posting of 900.

**Cause.** `SiteRollbackCheck` took over the result of any node in the cluster file. The removed node still held that of the previous start.

**Fix.** A node without replicas reports no result.

**Test.** `RollbackBesideRunningNodeScenarioTest`.

**Cost.** Such a restart is now recorded like any other start of a whole site.
