# A log stayed on a relay that could not carry it

**Found by** an independent tester (a model).

**Symptom.** Site a logged about 12,000 events per second. Site b fell ever further behind, although its link to a had ample bandwidth:

- if that link had a round trip of 400 ms, and either link of the route through c carried 180 kB/s; or
- if both links into b had been that narrow for 7 s, and only the direct one was repaired. Events then took over 20 s.

**Cause.** Heartbeats [overtake queued events](../cancels/cancel-waits-on-saturated-link.md), so a saturated route keeps its short round trip and
[stayed preferred](slow-link-delays-other-transfers.md). A backlog left the relay only if nothing at all arrived.

**Fix.** `OriginSubscription` does not follow the round trips during a backlog, nor for 60 s after one on the relay. A relay that has not
shortened a backlog in 10 s gives it back to the direct link, which loses it again after 2 s if it is still saturated.

**Tests.** `SaturatedRelayTest`, and `SaturatedLinkTest.logLeavesASaturatedRelayAfterTheDirectLinkIsRepaired`.

**Cost.** While both links are saturated and the backlog grows, the log changes its route twice in 12 s, and events in transit are sent on both.
