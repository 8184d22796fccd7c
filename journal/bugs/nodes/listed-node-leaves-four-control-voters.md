# Listing a fifth node makes a site depend on one zone

**Open.** An independent tester (a model) listed a fifth node, not yet installed, at a site with nodes in the zones x, y, z and x. The control group grew to four voters, two of
them in x, and stayed there. When x failed, the site halted itself.

**Cause.** `SiteView.getExpectedVoterCount` counts a node that has never answered, so `ReplicaPlanner` adds a fourth voter without a fifth at hand.

**Test.** `ControlGroupSizeTest.groupSurvivesAZoneLossWhileAListedFifthNodeIsNotInstalled` is expected to fail.
