# A load times out at a node without cross-site links

**Open.** Found by an independent tester (a model).

**Symptom.** Node b1 alone had lost its links to the other sites. Five of six runs of `instruments load --site b` ended after 16 s with
`OUTCOME_UNKNOWN: node a1 did not answer`. With the links intact, none did.

**Cause.** `CommandServer.startCall` forwards a command from the node that holds the operator's session directly to the leader of the site
that writes reference data. It tries no route through another node of its own site.

**Attempts.** None.

**Test.** `MissingSiteLinksScenarioTest.everyNodeForwardsAnInstrumentLoadToTheWriter`, which is expected to fail.
