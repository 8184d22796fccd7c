# A restart puts all leaderships on one node

An independent tester (a model) restarted nine machines under 150,000 orders/s. One node then led 63 of its site's 65 groups, and the site refused up to a third of its orders.

**Cause.** A node that warmed up preferred not to lead, like one with a bad clock. So the first node to finish its warm-up got every leadership at once.
The way back was blocked in two ways. [Handovers failed](saturated-leader-keeps-leaderships.md) on that node. And, found by reading, the planner did not know whom a leader would
refuse: it planned both moves of each round toward the node that still warmed up, and so none toward a second warm one.

**Fix.** Raft has a flag of its own for the warm-up. It counts only while a majority of the group's voters is warm, so a single restarted node still leads nothing until it is warm.
Leaders report the voters that they would accept, and the planner chooses among those.

A shard's load was not measured during a backlog, so a restarted site was balanced by count, and its hot shard never caught up on a shared loop. A shard whose load doubles on a saturated leader is now measured for the rest of the backlog.

**Wrong guesses.** We first let the last node to finish its warm-up keep its leaderships, expecting it to follow within seconds. Under load it took up to 40 s longer than its peers, and refused orders throughout.
We first counted only a fourfold rise during a backlog. But a shard on a saturated loop applies only part of its load, so its first estimate was too low and never rose again. [The runs](../../verification/restart-under-peak.md) showed both.
Counting half of every sample left five other shards on its loop in the model.

**Cost.** While two of three nodes warm up, their shards run on code that is still being compiled. One flag in acknowledgements and one field in the survey are new, both inside a site.

**Tests.** `WarmUpScenarioTest`, `PlacementTest.hotShardGetsItsOwnLoopWhileItsBacklogSaturatesItsNode`, `PlacementTest.nodeThatRefusesLeadershipsDoesNotBlockTheMovesToAnother` and `ElectionTest.leaderThatPrefersNotToLeadHandsOverToAWarmingVoterIfNoMajorityIsWarm`.

The tester's script waited for the concentration as its set-up, which no longer happens. A copy produces it with a drain and the restart of a second node, and keeps the rates and the verdict.
Its first version passed on 0.7.0, as a reviewer (a model) suspected, because the handovers began before the leader was saturated. So did the second, because the backlog ended within the verdict's 30 s.
It now also requires that 80% of the handovers complete: 46 of 89 did on 0.7.0, and 42 of 42 do now. A second script has the old set-up as its verdict: 65 leaderships on one node in 0.7.0, and at most 34 now.
