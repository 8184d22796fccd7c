# Two leaders without a link stayed apart while the third site was down

**Found by** an independent tester (a model), by reading. The simulator confirmed it.

**Symptom.** Site c was cut off, and only the link between a shard's leaders at a and b failed. Nine seconds after a cancel at a, b still filled
its target, although every other pair of nodes was connected.

**Cause.** `SiteReachMonitor` counted a site as reached if any of its nodes answered, so neither leader handed over.

**Fix.** Nodes report how many nodes of each site answer. One that reaches fewer than a peer hands over too, unless another site can relay: one
of which it reaches a majority, and as many as that peer. Without that exception, one faulty node would move the leaderships of both other sites.

**Test.** `NodeLinkScenarioTest.leadersWithoutALinkOrARelayHandOver`. **Cost.** Two bytes in a message that stays within a site.
