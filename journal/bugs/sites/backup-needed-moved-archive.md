# Every backup failed once the archive's files had been moved away

Found by an independent tester (a model). The backup held every archived event, yet each increment exited with 1 at all sites: "lacks event 1 in archive/0-0".

**Cause.** The command detected a site of 0.6.0 by reading event 1 of one log. It also read the backup's last event of every log, to recognize another history.

**Fix.** The probe asks for a range after the log's end. New events prove the history by continuing the running hash, and the shard's digest proves the logs that have none. The last event is
read only for a log without new events whose shard ends elsewhere than the digest, as after `--unstable`.

**Cost.** None. An increment sends up to 192 fewer queries.

**Test.** `BackupScenarioTest.incrementNeedsNoArchivedEventThatTheBackupHas`. The simulated backup now sends the command's probe.
