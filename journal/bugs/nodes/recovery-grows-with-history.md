# Two recoveries still grow with the age of the venue

**Open.** [Starting from a snapshot](../../decisions/snapshot-first-recovery.md) left two cases. Neither loses data or changes an answer.

| Case | Cause | Measured in `RecoveryGrowthScenarioTest` | What a fix needs |
|---|---|---|---|
| A replacement site of a venue that has events of rules version 5 imports every event before it trades | Those rules recorded no ranges of the other sites' request ids, and the state of their mass cancels and closes is relative to its site | 2,240 imported events after 2,000 fills. A venue without such events imports under 434 | A background scan that fills in the ranges, and a conversion of that state |
| A start replays every change of reference data | The control group's snapshot is the list of changes, which the change record, backups and the exchange between sites also read | A snapshot of 2,545 bytes after 30 halts that have ended, and of 19,582 after 300 | A checkpoint of `ReferenceState` at a prefix that every site has, with the changes kept on disk for those readers |

Superseded reference prices, which are the only bulk that a venue loads daily, are already dropped from the list.
