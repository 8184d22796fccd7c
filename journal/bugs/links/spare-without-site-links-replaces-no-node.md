# A spare node that lacks a link to one site replaces no lost node

**Found by** an independent tester (a model).

**Symptom.** Node b4 had lost its links to site c. With b1 lost, `node remove b1` timed out and left groups with two running replicas.
When b2 failed too, a shard stopped. With the links intact, the removal ended and every shard kept serving.

**Cause.** Such a node [reported that it was unfit](placement-targets-node-without-site-links.md), and `ReplicaPlanner.findBestMove` required
a fit target for a repair too, although a follower needs no link to another site.

**Fix.** A node reports missing links separately. They prevent leaderships and balancing moves, but not a repair that has no other target.

**Test.** `MissingSiteLinksScenarioTest.spareNodeReplacesALostNode`. **Cost.** One field in the survey answer, which stays within a site.
