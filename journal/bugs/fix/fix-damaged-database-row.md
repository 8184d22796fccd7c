# The FIX gateway used a damaged row of its database

An independent tester (a model) found it before 0.6.0. After one flipped bit in the ClOrdID index of `sessions.db`, the PossResend
of a filled order traded again.

**Cause.** SQLite's pages have no checksums.

**Fix.** Every table and index has a mirror in the same file. Each statement runs on both in one transaction, and the rows or row
counts must be equal. A difference stops the gateway before it commits or sends anything, and `sessions.db-damaged` makes it
refuse later starts. That covers values, keys and indexes, and damage while the gateway runs.

**Rejected.**
- A checksum in each row misses the row that a damaged key or index hides, which is the tester's case.
- SQLite's integrity check, with a sum over all rows, reads the whole file at each start, and misses damage after it.
- The JDBC driver is built without SQLite's checksum layer. A fork that authenticates pages was available only for SQLite 3.40.

**Test.** `DamagedDirectoryTest.neverReturnsARowThatWasDamagedInTheDatabaseFile` and
`failsAQueryThatReadsADamagedIndexOrRowAndRefusesLaterStarts`.

**Cost.** Twice the database's size, writes and reads. On four shared cores, the database thread took 40 to 67 µs per order at 20,000 orders/s,
and so did not always keep up. The first start copies an older database, with any damage that it already has.
