# A load times out at a node without cross-site links

**Found by** an independent tester (a model).

**Symptom.** Node b1 alone had lost its links to the other sites. Five of six runs of `instruments load --site b` ended after 16 s with
`OUTCOME_UNKNOWN: node a1 did not answer`. With the links intact, none did.

**Cause.** `CommandServer.startCall` forwarded a command from the node that holds the operator's session directly to the leader of the site
that writes reference data. It tried no route through another node of its own site.

**Fix.** Every second attempt goes through another node of the site, each in turn. That node passes on one attempt under the same call id, and
repeats nothing itself: with retries of its own it could run a command long after the operator had been told `OUTCOME_UNKNOWN`. The writer
answers a repeat by the route on which it came. Rerouting only at a node that misses a whole site would not cover the loss of the one link to the writer's leader.

**Test.** `MissingSiteLinksScenarioTest`. **Cost.** None.
