# An amend of the quantity alone skipped the price band

**Found by** an independent tester (a model). A posting of 10 at 9.95 was live when a band around 99.5 was loaded. An amend to 5,000,000 without a price was accepted, and traded at 9.95.

**Cause.** Only gateways had the band, and a gateway does not know the price that an amend keeps.

**Fix.** From rules version 7 each shard has its instruments' bands, and the home rejects an increase at a kept price outside the band. That price may be the one of a pending
reduction that the amend supersedes. A reduction stays allowed. A shard gets the bands when its rules version rises, without a new load.

**Rejected.** The band could travel in each amend, but a forwarded amend is an event, whose layout would have to change.

**Test.** `RiskRulesScenarioTest.postingOutsideANewBandCanBeReducedButNotIncreased`.
**Cost.** A load of reference prices adds a command of 40 bytes per instrument to its shard's log, and a band takes about 48 bytes of the engine's state.
