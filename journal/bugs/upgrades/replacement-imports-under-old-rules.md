# A replacement could import the history under rules version 3

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** In the simulator, a replacement imported events before it knew that version 5 was in force.

**Cause.** A replacement starts at version 3, and waited for one answer from any node of another site. A node that has just started on an empty disk answers 3 too.
Our first test showed nothing, because a retire order of this release starts version 5 at the replacement too. It takes an order of an earlier release.

**Fix.** It waits for two nodes of one site, or three with five replicas. A site needs that many to ship events anyway.

**Test.** `MixedReleaseRetirementScenarioTest.replacementDoesNotImportUnderTheRulesVersionOfOneEmptyNode`.

**Cost.** A replacement's node that reaches only one node of each other site imports nothing until a peer tells it of version 5.
