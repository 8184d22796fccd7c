# A spare node that lacks a link to one site replaces no lost node

**Open.** Found by an independent tester (a model).

**Symptom.** Node b4 had lost its links to site c. With b1 lost, `node remove b1` timed out and left groups with two running replicas.
When b2 failed too, a shard stopped. With the links intact, the removal ended and every shard kept serving.

**Cause.** Such a node [reports that it is unfit](placement-targets-node-without-site-links.md), and `ReplicaPlanner.findBestMove` requires
a fit target for a repair too, although a follower needs no link to another site.

**Attempts.** None. A fix would report missing links separately, and let them prevent only leaderships and optional moves.

**Test.** `MissingSiteLinksScenarioTest.spareNodeReplacesALostNode`, which is expected to fail.
