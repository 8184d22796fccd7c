# The FIX gateway accepted a database that had lost transactions

An independent tester (a model) found it in 0.5.0. After one flipped bit in `sessions.db-wal` the gateway started without a
warning, had forgotten an order, and let its PossResend trade again.

**Cause.** SQLite drops its log from the first invalid frame on. The redo log was replayed from the older transaction number,
although it had released the segments in between.

**Fix.** The redo log never releases the last record that the database holds, and each start logs an empty transaction. The two
therefore always overlap, and a start without the overlap is refused. So is a log that ends before the database, as when `wal/` is
missing. Damage to the log's last batch passed for a torn write, so a second batch now follows each sync before anything is sent.

**Rejected.** Transaction numbers are not consecutive, so a hole cannot be seen from them. A link to the previous number in each
record would have needed a new record format, and would not protect a directory of 0.5.0. **Limits.** SQLite's main file has no
checksums. A directory whose older release was killed before the database's first commit of a run can be refused although it is
whole; the refusal does not upgrade the database.

**Test.** `DamagedDirectoryTest`. `Release050DirectoryTest` opens a directory of 0.5.0.

**Cost.** An order waits for four syncs instead of two. The database has format version 5, which 0.5.0 refuses.
