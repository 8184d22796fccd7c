# A node never archived again after its archive was moved away

**Found by** an independent tester (a model).

**Symptom.** After `mv DATA/archive/* BACKUP/`, every move to the archive failed until a restart, and `history/` grew without limit.

**Cause.** `LocalFileSystem` remembered each directory that it had created. The same held for `quarantine/`.

**Fix.** It creates a remembered directory again if that is gone.

**Test.** `HistoryArchiveTest.archivingContinuesAfterTheOperatorHasMovedTheArchiveAway`.

**Cost.** One `stat` each time a file is opened for writing.
