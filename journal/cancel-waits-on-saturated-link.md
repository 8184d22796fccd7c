# A cancel waits behind recent events on a saturated link

**Open.** Found by an independent tester (a model).

**Symptom.** The links into site b were limited to 1 Mbit/s, and site a accepted 100,000 orders in a few seconds. Orders at b then filled 7 s
after a had accepted their cancel or mass cancel. They ended within 0.1 s at 10 Mbit/s, and at 0.5 Mbit/s if the backlog had built up during a cut.

**Cause.** `OutboundStream.finishBatch` uses the bulk connection only for old events. A burst puts up to a receive window, at least 16,384
events per shard, on the live connection, which `CancelForwarder` uses too.

**Attempts.** None. A fix would bound the unacknowledged bytes on the live connection.

**Test.** `SaturatedLinkScenarioTest`, which is expected to fail. It models the queue as a delay, so it cannot show the effect of such a bound.
