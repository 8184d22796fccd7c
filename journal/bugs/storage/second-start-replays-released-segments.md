# A second start forgot that the log was lost

**Found by.** The simulator, in seed 2,001,903 on cd2f8ba.

**Symptom.** A node had lost a log segment and all of its snapshots. Its second start reported no loss, so `node attest` would have accepted
the disk.

**Cause.** The first start replayed no entry, and wrote no loss record, because an empty log counts as lost. But it had quarantined the
newest segments, so the second start began at older, released ones, and found a short log that looked intact.

**Fix.** A damaged log records the loss of every group.

**Test.** `LogLossScenarioTest.lossIsRememberedIfAllSnapshotsAreDamagedAndAnyLogFileIsMissing`. Six earlier versions of it passed without
the fix: the first segment must not have been reused yet.

**Cost.** Nothing.
