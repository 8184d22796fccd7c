# A restarted shard leader filled after a halt was reported as in force

**Found by** reading, and reproduced by an independent tester (a model).

**Symptom.** A shard has no leader while an operator gives a halt, a close or a disable. Every node reports the change, so the command exits
with 0. The shard's replicas restart, and one is elected before it hears the control leader. An order through another node fills.

**Cause.** A node's report promises that it proposes the change before any request, should it lead. That promise is in memory. A started node has
no reference data until it has caught up with the control group, and its first [control lease](../../decisions/control-lease.md) let it trade meanwhile.

| Option | Verdict |
|---|---|
| Report a change only once every shard has logged it | Rejected. Any shard without a leader would fail every command, `accounts load` included, and a restarted leader would still trade for 10 s without a control leader |
| Start with an expired lease | Rejected. A restart of a site would log a halt and a resume in most shards, and use up the ids of the first orders as `HALTED` |
| Use the node's own replica of the control log | Rejected. Not every node has one, and an old disk must not publish |
| **A leader whose node has no reference data logs no event** | Chosen. It is the state of a leader that awaits its rollback check: orders are refused as `UNAVAILABLE`, unlogged, and cancels are committed and forwarded |

The wait ends when the engine has *applied* the data's version. Ending it at the proposal would let a request that is earlier in the same entry fill.
If the lease expires first, the wait ends once the lease's halt is applied, so that cancels become final and quota can move.

**Side effects.** After a restart of a site, a leader can import before it may log. A queued order whose wait ran out meanwhile then expires as `OVERLOADED`, as after a clock
fault, and `DeadlineScenarioTest` expects that. The changed start also shifted the simulator's random latencies, which showed that `RequestStatusScenarioTest` compared two single
samples (3.2 to 7.0 ms before its fills, 6.5 to 14.7 ms after) against a margin of 5 ms. It now compares medians, with the same margin.

**Test.** `ControlLeaseScenarioTest.reportedChangeHoldsUnderARestartedLeader`. Its three one-site cases filled before the fix. `HaltChecker` no longer grants a site another 10 s when a node starts.

Of 1,400 seeds after the fix, one failed: 42,203 on ee3f984c said that site b had imported an event before the disable that preceded it. I first suspected that
a restarted sender declares no restrictions, but it sends nothing until it has data. The alarm was false. The checker sampled a site's data only at events, and site b lost power
between proposing that import and committing it. `OperatorCommands` now records each version that a shard polls, and the seed passes with no other change.
