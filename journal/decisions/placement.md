# Placing replicas and leaders

## Problem

A site has 3 to 16 nodes and 64 shards, one of which takes 30% of the load. Nodes must be added, drained and replaced under
load, but every leadership transfer stalls a shard, so a healthy site should move nothing.

## Options

| Option | Verdict |
|---|---|
| A fixed assignment, or consistent hashing | No moves in a healthy site, but the hot shard's leader carries 53% of the leading on three nodes |
| A target assignment stored in the control group | A second copy of what the Raft configurations already say, and every failure between the two needs a repair step |
| Each leader decides for itself | 64 leaders see the same idle node and all move to it |
| The control leader surveys, plans a few steps and stores nothing | Chosen |

Only the last was built. A move is worthwhile when two nodes differ by more than the shard's own load plus a margin. Each
such move lowers the sum of the squared loads, so balancing ends. It also means that the hot shard almost never qualifies,
and gets room because the others leave. `PlacementTest` runs the planners against a model site with 30% noise on each sample:
no step in 200 s of even load at any size from 3 to 16 nodes, and none after the site has adapted to a hot shard.

On VMs at 150,000 orders/s, the hot shard's leader went from 21 or 22 leaderships to 15 to 18 within 20 s on three nodes,
and from 5 or 6 to 1 or 2 on twelve.

## What went wrong

- A rolling restart was refused at its third node. A leader publishes its status the moment it starts to serve, when one
  follower has not acknowledged yet, so a healthy group looked degraded. Commands now survey up to three times.
- A drain first moved only leaderships. Stopping the node then made all its clients reconnect at once, and the worst fill took
  333 ms on a busy host. A draining node now logs them out gradually, and the command waits for that.
