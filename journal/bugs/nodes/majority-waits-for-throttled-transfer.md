# A transfer that a shard needs for its majority is throttled

**Open.** An independent tester (a model) paused one node of three for 30 s at 40,000 orders/s with long texts, and killed a second 1 s after the first had resumed.
With two nodes up, the last shard filled nothing for 36 s. The follower fetched 16.5 MB/s throughout.

**Cause.** `ReplicaHost.addTransferRead` multiplies the cost of each page by up to 8 on a busy node, whether or not the group can commit without that follower.
Refusing the stalled shards' orders keeps the node busy. The follower acknowledges nothing before it has stored all history that it missed.

**Tried.** The tester's diagnostic build that ignores the load took 16 s. No fix was attempted, because the rate trades against the latency of orders and needs measurements at full load.

**Test.** `ThrottledTransferScenarioTest.transferThatTheMajorityNeedsIsAsFastFromABusyLeader` is expected to fail. In virtual time, the outage lasts about four times as long under a busy leader.
