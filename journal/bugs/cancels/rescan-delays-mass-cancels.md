# A rescan of pending cancels delays the mass cancels that are sent ahead

**Found by** an independent tester (a model).

**Symptom.** Site b had a backlog, and another account had 100,000 pending amends at a. Mass cancels at a took up to 1.7 s to end their targets at b.
Without those amends they took at most 0.1 s.

**Cause.** Every 5 s, `CancelForwarder` scans the pending requests again, at 256 rows per send tick. It sent no mass cancel meanwhile,
because it had cleared its set of accounts with tombstones.

**Fix.** The set stays in use during the scan, and loses the accounts that the scan did not find at its end. Only the first scan holds mass cancels back, and that one does not wait for send ticks.

**Test.** `EarlyCancelTest.massCancelIsSentAheadDuringARescan`. **Cost.** A second set of account ids per link.
