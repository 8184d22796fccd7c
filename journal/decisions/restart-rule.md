# The restart rule

## Problem

Raft assumes that a disk never forgets. Ours may come back empty, damaged, or as an older copy that looks perfectly valid.
With an entry committed on replicas 1 and 2 only, an old disk on 2 lets 2 and 3 elect a leader without it. A replica cannot
detect this, so it must assume it after every start. `docs/internals/replication.md` states the rule; this is how it got there.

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

## Two of three alive

Under the rule above, a replica that restarts while another is down stops its shard until an operator acts. Call the restarted replica
R, the live one P, and the one that is down D. The only quorum that P may not know of is R with D.

| Rule | Verdict |
|---|---|
| Trust P if it led, or was up to date, when R stopped | Unsafe. R and D can elect and commit while P is cut off. Spin: `NO_REGISTRATION` |
| At a clean shutdown, tell both peers the last position | My first design, and unsafe. R recovers from D, they commit, R is restored from a backup taken during the shutdown, and P still vouches for it. `TWO_WITNESSES` |
| A lease on P's knowledge | Rests on clocks and on bounded pauses. Rejected on paper |
| **R promises one peer to join no quorum without it** | Chosen. A clean shutdown is the case in which the promise costs nothing |

The promise has a price. If P fails and D returns, R may not work with D. When D has restarted that is no loss, because D needs P's
answer anyway. When D was only paused or cut off, it is a new outage. So replicas register 0.6 s after a connection reset that ended
an active exchange, which suggests that the process exited, and otherwise only after 30 s. Neither guess affects safety.

Two details were not in the first sketch:

- The witness must count the entries that it has not synced. As leader, it can commit with R and D before its own disk has the entry.
- Two of three voters could remove the third without its knowledge, and it would keep a stale registration. Placement adds before it
  removes, so `removeMember` now refuses that change.

`models/witness.pml` passes with 2,462,681 states. With messages in flight and a stopped state it had 30 million. Two broken variants
passed at first: as in `restart.pml`, the collector chose its nonce at the start, so no replica could respond after a recovery. Without
those variants I would have trusted a model that could not reach the interesting case.

In the code, 20,000 ordinary fault schedules and 5,000 that keep a voter down passed, with 10,478 recoveries from a witness. Of seven
bugs planted in the rule, 250 such schedules found three. `WitnessTest` found four, and all seven after one test was corrected and two
were added. The simulator finds a witness without a registration at seed 137.

## Cancels while a shard waits

The other sites keep filling a posting whose cancel is stuck at a waiting shard. Moving the whole session would turn its open orders
into unknown outcomes, and forwarding by the gateway would not help when the whole site is down. So the client library sends a copy of the
cancel to another site after 3 s, on a second session. Any site accepts a cancel, and a copy is harmless. The delay exceeds an election
and the 2 s after which a gateway sends the session to another node. The addresses come with the logon, so applications need no change.

"Harmless" was wrong for a mass cancel. In 2 of 600 simulator seeds, the waiting site imported the copy and then ran an order that the
session had sent before it. The copy now withdraws the session's unanswered requests by name, as after a move.

## A lost removal stalled the survey

One simulator seed left a shard without a leader after every fault had healed. The leader of four voters had logged, but not sent, the
removal of one. The site lost power, the removed voter's survey adopted that configuration, and then the leader's disk was emptied. As a
non-voter, the replica waited for a recovered majority. The others could not recover, because it held the longest remaining log.

The survey now starts again when all voters have answered and none holds the log that removed it. Treating the replica as a voter of its own,
older configuration would have been simpler, but unsafe if the removal had committed. Discarding answers is always safe.
