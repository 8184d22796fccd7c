# A file of changes from another backup passed as intact

Found by an independent tester (a model) before the release, in the fix that [stores only new changes](idle-backup-copied-all-changes.md). A lost `changes.gz` was replaced from the venue's second
backup directory. `verify` and `restore` accepted it, and the restored venue had a disabled account enabled again.

**Cause.** Only gzip's checksum covered the file. Nothing tied it to its manifest.

**Fix.** The manifest has the checksum of the contents, and every read compares that and the number of changes. A part of a log must also end where its manifest says.

The same tester found that a subdirectory named `20270110` counted as an increment, and blocked every command. Only the next two numbers, and names with a leading zero, count now, and the error names the directory.

**Test.** `BackupScenarioTest.fileOrManifestOfAnotherBackupOfTheVenueIsFound` and `directoryWithADateAsItsNameIsNoIncrement`.
