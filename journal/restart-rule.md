# The restart rule

## Problem

Raft assumes that a disk never forgets. Ours may come back empty, damaged, or as an older copy that looks perfectly valid.
With an entry committed on replicas 1 and 2 only, an old disk on 2 lets 2 and 3 elect a leader without it. A replica cannot
detect this, so it must assume it after every start. `docs/replication.md` states the rule; this is how it got there.

## Rules that fail

Each is a variant of `models/restart.pml` in which Spin finds a violation.

**Ask a majority, counting itself** (`COUNT_ITSELF`). Replica 2 asks only 3, which never had the entry.

**Ask three of the four others** (`NO_FENCE`). Replica 1 acknowledges an entry to leader 5 and restarts on an old disk.
Replicas 2, 3 and 4 answer that they have nothing. The leader, which never heard of the restart, then gets 2's
acknowledgement and commits. Replicas 1, 3 and 4 elect without the entry.

**Count any three answers** (`COUNT_UNRECOVERED`). The entry is on 1, 2 and 3. Both 1 and 2 are rolled back and 3 is merely
slow. Replica 1 hears from 2, 4 and 5.

**Ask everyone** (`IGNORE_INCARNATIONS`). This was our first rule, with a second round to fence late acknowledgements,
and it is sound for three. For five: the entry is on 1, 2 and 3, and 3 is rolled back. Replicas 4 and 5 answer. Replica 2 is
rolled back, answers, and catches up. Then 1 is rolled back and answers. No more than two disks were ever bad at once, and
none of the four answers has the entry. So the second round must check that every answer comes from the same incarnation as in
the first. 2,000 random schedules did not find this one.

## Fencing a leader that the recovery cannot reach

| Option | Verdict |
|---|---|
| Require the leader among the answers | A group of five could not recover while the node that is down was its leader |
| Make the answering replicas jump two terms | Costs an election, and needs a bound on unseen terms that the jumps themselves undermine |
| Carry a vector of incarnations in each response | Incarnations are random, since a counter could be rolled back, so vectors cannot be ordered |
| Carry one number that changes whenever the sender answers a recovery | Chosen |

The first three were rejected on paper. With the fourth, a leader or candidate that sees the number change discards all that
it has counted and asks again under a new nonce. It costs 16 bytes per response and one round trip per restart. It also
replaces the original purpose of the second round, so an ordinary restart takes a single round trip.

## Smaller decisions

- A floor can become unreachable, if the only log that reached it is lost too. The replica then surveys again, but keeps
  voting under the old floor meanwhile. Otherwise a leader's crash during a catch-up would stop a group of three.
- When a majority *knows* that its logs are lost, the rule would happily restart from the remaining log and silently drop
  fills. Those replicas wait for an operator instead.

## A livelock that only slow machines showed

Rounds first timed out after 275 ms and discarded their answers, and a recovering replica replied to each request with a
request of its own, to start faster. After a power loss of a site of 2-core VMs, no shard had a leader after 90 s. Every resend
added a request that then bounced between two replicas, queues grew past 275 ms, and so no round could finish. The random
test had not shown it, because it ends every delay before it demands progress and has no CPU cost. Now a round never times out
and a request never causes a request.

## The model

Raft needs one thing from a disk: that a replica whose response counted toward a quorum never acts as if it had not given it.
The model checks only that, with one promise and one collector. The first version also let uncounted replicas take the
promise at any time, and did not finish for five in 200 s. Without that: 78,312 states for three replicas with unlimited
restarts, and 1,468,040 for five with three restarts. Membership change is not modelled.
