# A full or unreadable archive ended a node

**Found by** an independent tester (a model).

**Symptom.** A node that returned after the retention period exited at every start while its archive volume was full. A node that could not
list its archive exited when a replacement site asked for old events.

**Cause.** Only ordinary retention caught the archive's errors. Skipping expired events and listing the directory did not.

**Fix.** An expired segment is first renamed to `history/SHARD-ORIGIN/expired/`, on the data volume. `HistoryArchive` is now the only class
that touches `archive/`, and none of its tasks throws. It repeats failed moves, and unreadable events count as missing.

**Test.** `HistoryArchiveTest`.

**Cost.** Clients get `HISTORY_EXPIRED` for expired events even while the archive has not taken them yet.
