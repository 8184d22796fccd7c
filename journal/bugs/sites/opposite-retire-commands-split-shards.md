# Opposite retire commands retired different sites in different shards

**Found by** an independent tester (a model).

**How it showed.** With b down and a cut off from c, a retired c and c retired a. When b returned, some of its shards followed a and the others c.

**Cause.** Nothing ordered the two commands. Each shard of b followed the first vote that it imported, and its control group the first order.

**Fix.** The [two-phase commit](failed-retire-command-retires-a-live-site.md) of the survivors. A site that has consented to one retirement neither
consents to nor orders another. Letting the third site commit the order alone was the first idea. It fails when a has b retire c while b has c retire a.

**Test.** `RetirementDecisionScenarioTest.concurrentCommandsRetireOneSite`, whose seven opposite cases failed before the fix. Random seeds send opposite
commands too (`RetirementFaults`).

**Cost.** Opposite commands can all fail, and must then be repeated.
