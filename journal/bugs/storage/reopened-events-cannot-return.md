# Events that every node had reopened could not return

**Found by** an independent tester (a model), in the [fix](fetch-skips-events-that-exist.md) that reopens skipped events. No release had it.

**Symptom.** All nodes started once without their retention period, while their archive files were elsewhere. Neither putting the files back nor restoring the period closed the gap, so exports and backups failed.

**Cause.** An archive was read only for events before its log's start, and only a source's "expired" allowed a skip. Every start was now 0.

**Fix.** A node fills any gap that its sources refuse from its own archive, which it searches every 2 s. The hash at the gap's end verifies the files. That also lets a backup
repair damage and accepted losses on a running node. With a period, [a refused gap expires](retired-site-holds-back-retention.md).

**Cost.** One listing of a log's archive directory every 2 s while such a gap exists.

**Test.** `HistoryCopyScenarioTest.eventsThatEveryNodeHasReopenedReturnFromAnArchiveOrExpire`.
