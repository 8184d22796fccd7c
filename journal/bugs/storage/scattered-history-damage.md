# Damage in different history blocks stopped a shard

**Found by** an independent tester (a model).

**Symptom.** Each of three replicas had flipped bits in other blocks. One export made the shard refuse orders and cancels for good,
although every block had two intact copies.

**Cause.** A replica cut its log at the first damaged block before it had a replacement. Serving its fetch made the next replica find its
own damage and cut too. No replica then held the end of the history, and none would lead without it.

**Fix.** A log may now have gaps. The intact blocks after the damage are copied to a new segment, and only the events in between are
fetched, from whichever peer has them. Appends continue meanwhile. A replica with a gap is not ready and avoids leading, but it trades if no
other can, so even events that every replica has lost cost only the reads that need them.

**Rejected.** Overwriting the block in place: replicas seal blocks at different events, so a peer has no identical bytes. Ending the log
early when only its last block is damaged: replay then drops the later events, and three such replicas lose them together.

**Test.** `HistoryDamageScenarioTest.damageInDifferentBlocksOfAllReplicasIsRepaired`, and `LogRecoveryTest` for power losses during a repair.

**Cost.** Up to one segment (8 MiB) of disk for each damaged range, because the old file stays whole.
