# Three open bugs of the FIX gateway

An independent tester (a model) confirmed each before 0.6.0. Each has a test that is expected to fail.

**A replace escapes another session's mass cancel.** With two gateways, 7 and 4 of 30 orders filled after an accepted mass cancel.
A trader's replace is a cancel and a new order, and a mass cancel between them ends nothing, so no report tells the gateway of it.
A fix needs a replace in the engine. Test: `ConcurrentMassCancelTest`.

**A flipped bit in `sessions.db` is not detected.** After one in the ClOrdID index, the PossResend of a filled order traded again.
SQLite's pages have no checksums. Its integrity check would read the whole file at each start, and miss damage inside a value.
Test: `DamagedDirectoryTest.neverReturnsARowThatWasDamagedInTheDatabaseFile`.

**A restored directory is not detected.** The gateway reports the fills since the backup again, with the same ExecIDs and no
PossResend. Only state outside the directory could show that it is old. Test: `RestoredDirectoryTest`.
