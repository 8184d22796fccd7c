# A second start forgot that the log was damaged

**Found by** an independent tester (a model).

**Symptom.** After a flipped bit in the write-ahead log, `node attest` refused the disk. After one more restart, `status` recommended the
command and it succeeded, which lost 412,000 accepted fills.

**Cause.** The first start deleted the segments after the damage and kept the flag only in memory, so the second saw a short but intact
log. The same held for a damaged snapshot, and for an empty disk that restarted while it caught up. A newest
file that was missing, truncated or zeroed at its start, or a missing `wal/` beside snapshots, was not noticed at all.

**Fix.** `wal/manifest` records the number and size of the files, and any damage before a file is moved. Files after the damage go to
`quarantine/`. Each affected group then gets a loss record in the log, and a replica counts as recovered only once the record that ends
the loss is durable.

**Rejected.** One marker file for the node, removed when all replicas have recovered: a crash just after a recovery would make an intact
disk count as lost, and one stuck group would mark all others.

**Test.** `LogLossScenarioTest`.

**Cost.** Format: one file and one record type. A rebuilt replica needs one more log write. A restart no longer ends the wait of a
damaged majority, or of a damaged node without peers; that takes `node attest --accept-data-loss`.
