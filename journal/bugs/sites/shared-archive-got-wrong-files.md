# Concurrent `restore --archive` commands wrote wrong bytes to a shared archive

Found by an independent tester (a model). With three nodes on one archive, files got another file's contents, and a repeat printed "Copied 0 files".

**Cause.** All commands used one temporary name, and skipped any name that existed.

**Fix.** Each command has a random temporary name, and replaces a file of its own suffix whose contents differ. It verifies the source first, so that a damaged backup cannot replace a good copy.
It copies the intact parts, and then exits with 1 and names the damaged file.

**Cost.** The command decodes the backup once, and reads the files that it skips.

**Test.** `BackupScenarioTest.concurrentCopiesToOneArchiveWriteTheRightBytes` and `copyToAnArchiveRepairsAWrongFileAndSkipsADamagedSource`.
