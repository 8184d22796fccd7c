# Listing a fifth node makes a site depend on one zone

An independent tester (a model) listed a fifth node, not yet installed, at a site with nodes in the zones x, y, z and x. The control group grew to four voters, two of
them in x, and stayed there. When x failed, the site halted itself.

**Cause.** `SiteView.getExpectedVoterCount` counted a node that had never answered, so `ReplicaPlanner` added a fourth voter without a fifth at hand.

The same happened if the fifth node was drained, nearly full or had a bad clock.

**Fix.** The group's size follows from its members and the nodes that would accept a replica now. So it grows only if it can reach five, and returns to three if the fifth node fails meanwhile.
A group of three does not count a member that is down. A group of five keeps one, so that a restart changes nothing.

**Cost.** If a voter of five is removed or lost while no spare node is healthy, the group shrinks to three, and grows again later.

**Tests.** `ControlGroupSizeTest.groupSurvivesAZoneLossWhileAListedFifthNodeIsNotInstalled`, `groupDoesNotGrowWhileTheFifthNodeTakesNoReplica` and `groupOfFourVotersShrinksIfTheFifthNodeStops`.
