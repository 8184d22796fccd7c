# A slow link delays quota transfers over a healthy one

**Found by** an independent tester (a model).

**Symptom.** With a round trip of 1.6 s between a and c, 7 or 8 of 20 consecutive orders at b for blocks that a held expired with
`NO_LOCAL_QUOTA`, in three runs. Without that delay, none did.

**Causes.** Imports are causal. Once b has imported an event of c, even an acknowledgement, a cannot import b's next request until that event
has crossed the slow link. `ForecastPolicy.onGrant` also spaces the transfers to both peers by the slower link's delay.

**Attempt.** Spacing transfers by each recipient's own delay left 5 of 20 refusals in two runs, and the test failing, so it was not kept.

**Fix.** A heartbeat carries its sender's round trip to the third site. `RelayPreference` fetches a log through that site while the direct round
trip exceeds 1.5 times the other route's plus 50 ms. The engine is told the round trip of the route in use, so its rules need no change. The choice
is held for [up to 5 s](relay-outlasts-link-delay.md), because a congested link is fast again as soon as the log leaves it. The first version kept that hold even when the relay had become the slower route.

A log never moves to a site that requests it from this one. Waiting until the third site is seen to be ahead would need no new field, but
on an idle shard that evidence comes too late for the first orders.

**Tests.** `SlowThirdSiteScenarioTest` and `RelayPreferenceTest`.

**Cost.** Eight bytes per heartbeat. A third site that runs 0.5.0 does not send them, and is not preferred.
