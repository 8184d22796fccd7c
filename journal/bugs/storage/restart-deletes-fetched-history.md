# A restart deleted the history that a replacement had fetched

**Found by** an independent tester (a model).

**Symptom.** A replacement site served all its history, and two other sites were then lost. After a clean restart of its node, 324 of 900 confirmed fills existed nowhere.

**Cause.** A start cuts the history back to the snapshot, because the command log reproduces the later events. The replay of an adoption reproduces none: it leaves a gap.
A shard was exposed if its last checkpoint fell between its first import and its adoption.

**Fix.** A start cuts nothing if the snapshot's state may still adopt another site's snapshot. It keeps every intact event, as it does without a snapshot.

**Rejected.** A checkpoint right after the adoption. The first start of the new release on a directory of 0.7.0 would still have deleted the events.

**Cost.** None measured. Such a start begins a new segment, and keeps events that it would have replayed.

**Test.** `HistoryCopyScenarioTest.restartFromACheckpointBeforeTheAdoptionKeepsTheFetchedHistory`.
