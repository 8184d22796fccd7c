# A slow link delays quota transfers over a healthy one

**Open.** Found by an independent tester (a model).

**Symptom.** With a round trip of 1.6 s between a and c, 7 or 8 of 20 consecutive orders at b for blocks that a held expired with
`NO_LOCAL_QUOTA`, in three runs. Without that delay, none did.

**Causes.** Imports are causal. Once b has imported an event of c, even an acknowledgement, a cannot import b's next request until that event
has crossed the slow link. `ForecastPolicy.onGrant` also spaces the transfers to both peers by the slower link's delay.

**Attempt.** Spacing transfers by each recipient's own delay left 5 of 20 refusals in two runs, and the test failing, so it was not kept. A
complete fix must also fetch a log through the third site while the direct link is slow. That has not been tried: on a congested link, the
round trip would fall as soon as the log moves, so the route could oscillate.

**Test.** `SlowThirdSiteScenarioTest`, which is expected to fail.
