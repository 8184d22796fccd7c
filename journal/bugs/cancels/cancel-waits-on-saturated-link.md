# A cancel waited behind recent events on a saturated link

**Found by** an independent tester (a model).

**Symptom.** The links into site b were limited to 1 Mbit/s, and site a accepted 100,000 orders in a few seconds. Orders at b then filled 7 s
after a had accepted their cancel or mass cancel. They ended within 0.1 s at 10 Mbit/s, and at 0.5 Mbit/s if the backlog had built up during a cut.

**Cause.** `OutboundStream.finishBatch` used the bulk connection only for old events. A burst put up to a receive window, at least 16,384
events per shard, on the live connection, which `CancelForwarder` and the heartbeats use too.

**Fix.** `LiveWindow` admits a batch to the live connection only while its stream's unacknowledged bytes stay below the shard's part of 64 KiB,
plus what was sent and acknowledged in the last 500 ms. The rest takes the bulk connection, which is now opened in advance, because the first events
of an open would otherwise wait for its handshake. Bytes that were already sent when a link's bandwidth falls, about 250 ms of traffic, still precede a cancel.

| Option | Why not |
|---|---|
| A fixed bound | One that suits 1 Mbit/s is far below the bytes in flight at the peak |
| All events on the bulk connection | Confirmations and quota would wait behind another shard's backlog |
| A third connection for cancels | Release 0.5.0 refuses it, and the heartbeats that start the forwarding would still wait |

**A regression on the way.** Late heartbeats had been what moved a log from one saturated link to the third site. With prompt ones, b stayed on
that link and was 187,000 events behind after 12 s. It now also moves when the third site has been ahead for 2 s although the window was open.

**Tests.** `SaturatedLinkTest` and `SaturatedLinkScenarioTest`. The latter used to delay one small batch by 10 s, which no bound on bytes can help.
It now sends a burst over a link of limited bandwidth, and allows the cancel 3 s instead of 5.

**Cost.** One more open connection for each pair of shard loops of different sites. A lost batch beyond the bound is repaired one round trip later. The protocol is unchanged.

**A second regression.** With prompt heartbeats, `status` showed the lag of a saturated link but no longer named it as a problem. Reporting the age of
the oldest unacknowledged batch as the round trip raised no warning in a test. Nor did timing the receipt of sent events alone, because the receiver
soon moves the log to the third site. `DeliveryMonitor` times that receipt, and keeps its verdict until the receiver has caught up. The sending node
names the problem. `SaturatedLinkTest.statusNamesASaturatedLink` shows it.
