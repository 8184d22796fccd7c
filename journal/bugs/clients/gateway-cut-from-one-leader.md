# A gateway that was cut off from one leader refused its orders

**Found by.** The audit, and an independent tester (a model).

**Symptom.** For the whole cut, that shard's orders were refused at that node, and its reports and reads stalled, although a third node reached both.

**Cause.** A gateway had only the direct route, and the other shards' answers kept its clients from moving.

**Fix.** After 1 s without an answer, `LeaderRouter` asks the other nodes for a route, and uses one of their gateway loops as a proxy until the leader's
node answers again. A leader ends a loop's subscription on the old route when it opens one on the new.

Logging the sessions out was rejected: both ends of the cut would move all their clients to the third node, and a client with one address would lose every shard.

**Test.** `GatewayCutScenarioTest`, with each direction cut and with both.

**Cost.** Three messages in the feed schema, and one more hop during a cut. The shard is still unavailable at that node for the first 1.5 s.
