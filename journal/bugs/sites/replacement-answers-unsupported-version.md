# A new replacement site refused a bust as `UNSUPPORTED_VERSION`

An independent tester (a model) sent a bust to a replacement that had not yet heard another site. The refusal asked for an upgrade from 0.6.0, which the venue had never run.

**Cause.** Until another site reports the rules version, a replacement assumes the oldest. `BustRead` took that for the version in force, as did an operator's cancel.

**Fix.** While the version is unknown, both get the transient `UNAVAILABLE`, and so are repeated.

**Test.** `ReplacementStartScenarioTest.bustAtAReplacementWaitsUntilTheRulesVersionIsKnown`.
