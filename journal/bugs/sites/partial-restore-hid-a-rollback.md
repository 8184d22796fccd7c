# A running node of other groups hid a rollback

**Replaced.** [Verified disks](../../decisions/verified-disks.md) removed this bug's cause, and the start counts with it. The rest describes release 0.6.0.

**Found by** reading the code, and confirmed in the simulator by a developer (a model).

**Symptom.** In a site of four nodes, all replicas of a shard were restored from backups that lacked one start. The rollback check passed, so fills that had not left the site could be sold again. The fourth node had kept running, and:

1. held only other shards;
2. had been removed during a cut, and had not learned of that; or
3. was a voter of the control group.

**Cause.** In the first two cases, the restored nodes took over that node's result of the previous start. In the third, it repaired the control group, which alone holds the start count.

**Fix.** Only members of the control group report whether the start is recorded, and a member takes that only from the members that it knows.

**Open.** The third case. `rollbackIsDetectedWhileAVoterOfTheControlGroupKeepsRunning` is expected to fail.

**Attempt that was not kept.** A shard with events logged a `FRONTIER_MARKER` when it passed the check, so that its own log exposed an earlier backup. That detected the third case. But in the scenario of the [undetectable restore](undetected-site-rollback.md), the simulator then reported the import of an event that its origin never committed. That report was not traced.

**Test.** `RollbackBesideRunningNodeScenarioTest`.

**Cost.** A restart of the whole control group is recorded as a start of the site.
