# Reference data across three sites

## Problem

Instruments and accounts have dense integer ids inside events, so every site must map an id to the same name for ever. A halt
or a disabled account must work at a site that is cut off. Both must survive the loss of any site.

## Options

| Option | Why not |
|---|---|
| One Raft group over the three sites | A site that is cut off could not halt trading |
| Three origin logs with version vectors, as for shards | A site that loses its disks reuses its sequence numbers. Shards pay for a rollback check to prevent that; this data does not need one |
| Last writer wins, by timestamp | An old resume can beat a later halt made in a partition, and a fast clock wins every conflict |
| **A set of changes with random ids, copied in log order** | Chosen |

Each site's control group replicates a list of changes. A prefix is named by its length and the sum of its ids, so two sites
recognize the same set in any order, and nobody stores a cursor. Copying in order gives causal delivery and relaying. Nodes
outside the control group use the same exchange, so the group needs no learners.

The changes commute. Definitions have one writer. A resume names the halts that it removes, so a concurrent halt survives. An id
takes effect only after a second site holds it, and a new writer first imports what the other survivor has.

The cost: the list is never compacted, and it grows by about 40 bytes per halt. A writer whose nodes all restart during a
partition writes no definitions until the heal, because its disks may be old. An election alone once had that effect too.
Now every node remembers that it has applied each other site's head, so a new leader need not hear it again.

## What went wrong

The simulator found all three.

- A retired writer came back and imported its successor's definitions on top of its own unpublished ones. It stopped on the
  conflicting id. A retired installation now applies nothing after its retire order.
- We called the commands idempotent and let the client resend them. A copy of `halt`, delayed in a paused gateway, ran after the
  following `resume`. Idempotent is not the same as commutative. The log now records each command's id.
- A replacement site counted as loaded after its own first change, and refused valid logons. A site now publishes nothing until
  it has imported another site's whole log once.

One was found on paper. The configured operator must be able to log on while the control group is down, which is exactly when no
node could know of a rotation. So its hash is a file beside the cluster file, which each node rereads.
