# A rescan of pending cancels delays the mass cancels that are sent ahead

**Found by** an independent tester (a model). It is open.

**Symptom.** Site b had a backlog, and another account had 100,000 pending amends at a. Mass cancels at a took up to 1.7 s to end their targets at b.
Without those amends they took at most 0.1 s.

**Cause.** Every 5 s, `CancelForwarder` scans the pending requests again, at 256 rows per send tick. It sends no mass cancel meanwhile,
because its set of accounts with tombstones is incomplete.

**Attempts.** None. The previous set could stay in use until the scan has built the next.

**Test.** `EarlyCancelTest.massCancelIsSentAheadDuringARescan`, expected to fail.
