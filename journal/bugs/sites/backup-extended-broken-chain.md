# `backup` succeeded on a backup that could not be restored

Found by an independent tester (a model). After a cleanup had deleted `000001`, each later `backup` exited with 0.

**Cause.** It read only the manifests and the last `changes.gz`.

**Fix.** Each manifest has a fingerprint of the sizes and modification times with which all files were last read back. A run looks at every file. It fails if one is missing, and
reads them all again if the fingerprint differs, which also covers a copy and a backup of 0.7.0.

**Options.** Testing only that the files exist misses a truncated or overwritten one. Reading all files in each run costs about 16 bytes per event of the whole history, every 5 minutes.
The inode's change time would differ after each snapshot with hard links. Damage that keeps size and time is still left to `verify`.

**Cost.** Two `stat` calls per earlier file, and manifest format 2, which 0.7.0 refuses.

**Test.** `BackupScenarioTest.backupWithADamagedOrMissingFileIsNotContinued`.

**Times.** Three alternating runs of each release's command against one cluster of 0.7.0, with 64 shards, on five CPUs of a host whose load average was 68. The new build had all fixes of 0.7.1 so far,
and the cause of its constant extra time, which the export shares, was not isolated.

| Seconds | 0.7.0 | 0.7.1 |
|---|---|---|
| First `backup`, no events | 2.0 to 2.3 | 2.3 to 2.7 |
| Idle increment after it | 1.9 to 2.2 | 2.5 to 2.9 |
| First `backup`, 340,000 events | 2.9 to 3.9 | 3.7 to 4.1 |
| Idle increment after it | 2.3 to 3.3 | 2.8 to 3.7 |
| `history export` to CSV, no events | 1.7 to 2.1 | 2.2 to 2.6 |
| `history export` to CSV, 340,000 events | 3.6 to 5.0 | 4.2 to 5.9 |
| `instruments load --dry-run`, 2 prices | 1.7 to 1.9 | 1.8 to 1.9 |
| The same, 60,000 prices with three decimals | 3.2 to 3.3 | 3.1 to 4.0 |
