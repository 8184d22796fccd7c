# An intact gateway directory of 0.5.0 was refused

An independent tester (a model) confirmed it before 0.6.0. A gateway of 0.5.0 was killed just after its first logon, and the new
release called its database damaged.

**Cause.** The new check that the redo log overlaps the database was applied to a log of 0.5.0. That release numbers empty
transactions without logging them, and keeps no record of the database's last one.

**Fix.** The overlap is required only of a log that this release has synced, which its repeated end records show. An older log
still needs its database, and the overlap is committed before the first sync.

**Rejected.** Exempting only a database at transaction 0 misses a kill under load, in which the database ends at a segment boundary.

**Test.** `DamagedDirectoryTest.opensADirectoryOfRelease050ThatWasKilledBeforeItsDatabaseHeldATransaction`.

**Cost.** The first start on a directory of 0.5.0 can miss a damaged `sessions.db-wal`, as 0.5.0 did.
