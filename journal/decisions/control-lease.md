# A halt works whenever a site can fill

## Problem

Halts, closes and disables reach a shard only through its site's control group. That group had `replica_count` voters at any
site size. An independent tester (a model) killed two voters in a site of six nodes: 8 of 12 shards kept filling, `halt --all`
failed there, and a halt at another site never arrived. Reading found two more cases of the same kind:

- A shard leader that reaches neither its control leader nor a node that does fills without limit.
- A command from a node whose one link to the control leader is cut times out, although that node gets changes through a relay.

## Options

| Option | Result |
|---|---|
| Five control voters only | Moves the bug from two dead nodes to three. A site of 16 would still fill on most shards |
| Every node votes | Still leaves a minority side that holds a whole shard. Each restart also concerns the group |
| Shard leaders apply the restrictions of other sites | Does nothing for one site or a partitioned site, so the lease is needed anyway. A shard's control version counts the changes of its own site's log, so foreign changes would need a second version, and a merge with the first. It would only keep a site trading after three control voters have died |
| Commit restrictions in each shard's own log | Works without the control group. But 64 logs then disagree about a halt, and a resume has to find all of them. It replaces the whole exchange of changes |
| Lease; an expired leader stops stamping, as with a bad clock | No new command. But cancels are then only deferred and never forwarded, so other sites go on filling a cancelled posting, and the site's quota is stranded |
| **Lease; an expired leader proposes an ordinary halt. Five voters** | Chosen |

The halt carries the shard's current control version, so the engine is unchanged and it works under rules version 5 beside a
site of 0.6.0. Cancels are logged and shipped, quota still moves to the other sites, and the history shows when the shard stopped.
The order path gains one volatile read per poll of a leader.

## Details that matter

- **10 s.** An election takes under 1 s, and a loop that is blocked by a large load a few seconds. A command fails after 16 s, so
  by then the shards have stopped, and its message can say so.
- **A grant counts from its request.** The first version renewed at the arrival of an announcement, and accepted that a delay would
  extend the lease. Seed 3,399 on 2b9b5975 then stalled a link for 4 s, and a shard filled 11.5 s after its site had lost its leader.
  Each node now asks the leader and one peer every 250 ms, and gets what remains of their leases. A timestamp in the announcement
  was rejected: a step of the clocks would halt the site.
- **A renewal needs the changes, not only the announcement.** Otherwise a node that hears heads but loses the batches fills for ever.
  The planted bug `control-lease-ignores-changes` is that variant.
- **A new control leader imports before it announces**, for up to 1 s. Its first announcement renews every lease, so the shards
  would otherwise resume for a round trip before a halt from another site arrives.
- **The leader tracks the halt that it has proposed**, not the engine's. With the engine's, a resume that is in flight hides a
  halt of the next version, which would then be reported as in force.
- **A starting node gets one lease.** Without it, each restart of a site logs a halt and a resume in every shard, and rejects the first
  orders. The lease begins at the control loop's first poll, because the replay before that can take longer than 10 s.
- **The replica count of an old directory** was inferred from its largest group. Five control voters would have made
  `replica_count = 3` look edited, so only shards count now.
- **Shrinking.** Lost nodes do not count toward the five. Otherwise a site of five with two lost nodes rebuilds its shards
  on three, and then halts at a third failure that every shard survives.

## Checks

The run under load and the searches of 400 seeds used the first version of the renewal.

| Run | Result |
|---|---|
| A site of six upgraded from 0.6.0, beside two sites of 0.6.0 | The group grew from three voters to five. With two voters dead for 13 s, 8 of 12 shards filled. With three, 6 filled at first and none after the lease. A halt at another site held when the voters returned, and all 12 filled after its resume |
| One site of three on four CPUs at 40,000 orders/s, with a1 killed, which starts as the control leader | No request was refused as `HALTED`. The peak of 150,000 was not run |
| 400 seeds with a lease that never expires | `HaltChecker` failed two |
| A lease that ignores missing changes | 400 seeds missed it. `HaltChecker` fails it in `ControlLeaseScenarioTest` |

`HaltChecker` first read the replicas' published statuses, which lag an election, and raised a false alarm at the first fill after one.

## Cost and limits

Three dead control voters now stop a whole site, where some shards used to go on. That is the price of the rule.

No exit code rests on the lease: a command exits with 0 only if nodes report the change as applied.

The first lease at first let a restarted leader [fill after a reported halt](../bugs/operator-changes/restarted-leader-fills-after-halt.md).
