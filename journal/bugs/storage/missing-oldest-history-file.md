# A missing history file passed for retention

**Found by** an independent tester (a model).

**Symptom.** With retention off, a node that had lost its oldest history segment reported ready and answered `HISTORY_EXPIRED`. Two
ordinary disk replacements copied the gap, and 228,657 events were gone from the site.

**Cause.** The start of a log was whatever its first file said, and a rebuilt replica believed the first peer that answered.

**Fix.** `history/SHARD-ORIGIN/start` records the position through which events have expired, before any segment is moved. Events between
it and the first segment are a gap, which the replica fetches. Data of earlier releases has no such file. There the replica fetches what
any member still stores, and takes the rest for expired only once every member has said that it lacks them too.

A start without its snapshot made a similar mistake: it deleted the whole history as if the log could reproduce it. It now keeps a history
that was ever synced.

**Rejected.** Trusting the first file whenever retention is on and `start` is absent: a second lost file would bring the bug back.

**Test.** `HistoryDamageScenarioTest.missingOldestSegmentIsFetchedBeforeTheNodeIsReady` and `startWithoutTheSnapshotKeepsTheHistory`.

**Cost.** One file for each log, and one message within a site.
