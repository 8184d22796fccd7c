# A removed replica's expired segments were overlooked

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** While its archive failed, a node kept segments in `history/*/expired/`. `node remove` called everything but `archive/` safe to
delete. After a restart the node neither moved those files nor reported them.

**Cause.** A start resumed the moves only for a log whose start was after index 0, and removing a replica deletes that record.

**Fix.** A start looks for the files themselves. The command and the manual name the directory, because a lost node cannot empty it.

**Test.** `HistoryArchiveTest.segmentsOfARemovedReplicaAreArchivedAfterARestart`.

**Cost.** None.
