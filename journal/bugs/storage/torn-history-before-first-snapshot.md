# A power loss before the first snapshot left history damaged for good

**Found by.** The simulator.

**Symptom.** In seed 900,038 on e3f5048, all three replicas of a shard lacked events 798 to 805 after a power loss of the site, and none
became ready again. The first guess, that two damage faults had hit one block on every replica, was wrong: the last of them had hit another
shard.

**Cause.** A regression of this release. A start that finds synced history but no snapshot keeps the whole history, because the snapshot may
have been lost. That is also the state after a repair, or between the history's sync and the first snapshot. The unsynced blocks that the
power loss had torn then became gaps. The write-ahead log replayed their events, but only a peer's events were stored in a gap, and every
peer had been torn too.

**Fix.** A replayed event that falls in a gap is stored there, at the latest before the next snapshot.

**Test.** `TornHistoryScenarioTest`.

**Cost.** Nothing.
