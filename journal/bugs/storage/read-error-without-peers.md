# A transient read error destroyed a shard's only replica

**Found by.** An independent tester (a model). No release has the fault.

**Symptom.** With `replica_count = 1`, one sector returned `EIO` during one start. The node deleted the snapshot, cut its log, or quarantined
the history segment, and did not recover on a healthy disk. Release 0.5.0 stopped, and started whole the next time.

**Cause.** [A read error counted as damage](unreadable-snapshot-or-log-sector.md) even where no peer has a copy.

**Fix.** Such a node opens its files through `UnreplicatedFileSystem`, where a read error stops it and names the file. The FIX gateway's redo
log uses it too. Reading every file beforehand, as the gateway did, misses an error at the second read, and history is too large for it.

**Test.** `UnreplicatedReadErrorScenarioTest`.

**Cost.** As in 0.5.0, a sector that stays unreadable stops such a node whenever it is read.
