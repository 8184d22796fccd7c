# One read error made an intact FIX directory unusable

An independent tester (a model) found it before 0.6.0. After one read of `sessions.db` had failed with EIO, every start was refused as damaged.

**Cause.** SQLite reports EIO as `SQLITE_CORRUPT`, and the gateway took its own record of that for proof.

**Fix.** A start that finds `sessions.db-damaged` runs SQLite's integrity check and compares every table with its mirror. It goes on if both pass.

**Test.** `DamagedDirectoryTest.opensADatabaseThatIsIntactAgain`.

**Cost.** That start reads the whole database.
