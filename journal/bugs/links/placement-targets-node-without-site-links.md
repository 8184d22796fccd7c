# Placement stalled beside a node without cross-site links

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** Node a3 had lost its links to the other sites, and [led nothing](leader-without-cross-site-links.md). After a drain of a2,
`node undrain a2` timed out, and a1 kept 12 of 13 leaderships.

**Cause.** Node a3 still reported itself as healthy. Each round planned its two transfers to that least loaded node, and Raft refused them.

**Fix.** Such a node reports its missing links, and is planned no leadership.

**Test.** `NodeLinkScenarioTest.placementSettlesBesideANodeThatHasLostTheOtherSites`.

**Cost.** The node receives no new replicas until 10 s after its links return, except for [a repair](spare-without-site-links-replaces-no-node.md).
