# `backup` succeeded on a backup that could not be restored

Found by an independent tester (a model). After a cleanup had deleted `000001`, each later `backup` exited with 0.

**Cause.** It read only the manifests and the last `changes.gz`.

**Fix.** Each manifest has a fingerprint of the sizes and modification times with which all files were last read back. A run looks at every file. It fails if one is missing, and
reads them all again if the fingerprint differs, which also covers a copy and a backup of 0.7.0.

**Options.** Testing only that the files exist misses a truncated or overwritten one. Reading all files in each run costs about 16 bytes per event of the whole history, every 5 minutes.
The inode's change time would differ after each snapshot with hard links. Damage that keeps size and time is still left to `verify`.

**Cost.** Two `stat` calls per earlier file, and manifest format 2, which 0.7.0 refuses.

**Test.** `BackupScenarioTest.backupWithADamagedOrMissingFileIsNotContinued`.
