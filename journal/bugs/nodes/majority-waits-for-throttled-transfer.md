# A transfer that a shard needs for its majority is throttled

An independent tester (a model) paused one node of three for 30 s at 40,000 orders/s with long texts, and killed a second 1 s after the first had resumed.
With two nodes up, the last shard filled nothing for 36 s. The follower fetched 16.5 MB/s throughout.

**Cause.** `ReplicaHost.addTransferRead` multiplied the cost of each page by up to 8 on a busy node, whether or not the group could commit without that follower.
Refusing the stalled shards' orders kept the node busy. The follower acknowledges nothing before it has stored all history that it missed.

**Fix.** The leader knows when its majority, or its witness, is a voter that takes no entries. It then reads that voter's pages at once, outside the background share, and says so in its heartbeats.
The follower starts such a transfer even if its four slots are taken, up to eight in all, because in a larger site they can be held by throttled transfers that no shard waits for.
During a catch-up it asks the leader first: it used to stay with the last source that had delivered, which after a change of leader knows of no urgency.

| Option | Longest stall in the tester's script |
|---|---|
| Release 0.7.0 | 26 to 36 s |
| Ignore the load for every transfer (the tester's diagnostic build) | 16 s, and every rebuild would take a third of a busy loop |
| The fix | 8 s |

**Cost.** The leader's other shards share their loop with the transfer until the stalled ones commit again. One flag in heartbeats is new, inside a site.

**Tests.** `ThrottledTransferScenarioTest.transferThatTheMajorityNeedsIsAsFastFromABusyLeader` and `ReplicationTest.catchUpIsUrgentWhileTheMajorityWaitsForIt`.
