# Fault tests on separate machines

## Set-up

One virtual machine per node, 70 ms between sites, system clocks set from −280 to +280 ms, 64 shards, TLS and fsync on.
Traffic passes through user-space tunnels on the nodes' own cores, so an answer takes 20 to 50 ms at the median even without
faults. These runs show behaviour, not the product's latency. Each was made once, on the commit that was current then.

## Crashes and clocks

Two cores per node, `bench --workload open --rate 10000`, every answer checked. A power loss drops unsynced writes.

| Fault | Result |
|---|---|
| A leader's system clock 2 s fast for 16 s | No violation. Only that node stopped, and it returned unaided. Largest logical counter 264, against 362 without the fault |
| Power loss of one node, later of all of site b | **First run: site b never elected a shard leader.** After the fix: no violation, nothing unanswered, equal digests. Site b was away for 26 s, including process start |
| A node destroyed and replaced | No violation, nothing unanswered, equal digests. The new node was ready 65 s after its start |
| Site c destroyed and retired | No violation, equal digests at the survivors. `site retire` took 11 s. The replacement hit the same election bug |
| Site c's power cut and disks erased, then retired and replaced under load | No violation, equal digests at all three sites. Requests sent to the lost site stayed unanswered |

The election bug was a livelock in the restart rule: recovery requests triggered more requests, and a round that timed out
discarded its answers. It needed real queueing delay, and loopback runs had not shown it. An accidental mix of two builds
also showed that older nodes stopped on a control change that they did not know.

## A long partition at peak

Six cores per node, 150,000 orders/s with 30% on one instrument, and 50,000 dealer updates/s, on 18 connections. `bench` keeps
every request in memory, and filled most of a 32 GB machine in the first seconds of a twelve-minute run at 60,000 orders/s. So the
load came from a throwaway program on the client library. It checked only that no posting was oversold, that every order
ended and that the stable histories' digests matched, and it timed one order in 1,001. Run 4 passed those checks through its last
event. Runs 1 and 2 passed them, but compared digests before the backlog was gone. Run 3 was stopped before them.

| Run | Change | Cut | Backlog gone after | Refused as overloaded | Confirmations between a and b, worst p99 over 5 s |
|---|---|---|---|---|---|
| 1 | Fixed speed of 8 | 10 min | between 131 and 297 s; the load ended at 155 s | 1,014,970 | 1.2 s at the cut, 65 s in the catch-up |
| 2 | Early relay; speed follows commit latency | 10 min | 257 s; the load ended at 152 s | 24,204 | 0.23 s at the cut, 83 s in the catch-up |
| 3 | Baseline latency from the connected state | 5 min | about 105 s, under load | 0 | 0.23 s at the cut, 94 s in the catch-up |
| 4 | Reachability through a relay fixed | 10 min | about 210 s, under load | 0 | 0.22 s at the cut, 0.54 s in the catch-up |

During a cut, all sites together kept filling 147,000 times a second against 152,000 before it. In run 1 the old generation
of the heap stayed between 740 and 980 MB from the second minute of the cut to its end, and was 1,140 MB in the catch-up.

What each run taught:

1. A bound on unapplied events was meant to make the backlog yield. It did not stop 63 ordinary shards from overloading the
   site, and at 30 ms per commit it held the hot shard to about the rate at which that shard wrote.
2. A cut-off site imports nothing and commits unusually fast. Measured against that, merely reconnecting looked like
   congestion, and the backlog drained at the minimum speed.
3. The stalled confirmations were not congestion, as we had assumed twice. When one link healed a moment before the other,
   a site reached c through the relay, compared its position with the *relay's*, and declared c caught up. It then held back
   its healthy peer's events to stay in step with c.
4. **The two-minute target is missed on these machines.** Sites a and b imported c's 40 million events in about 90 s. Site c
   had 107 million to import and was held to about 750,000 a second or less, while its median answer rose from 22 to 36 ms.
   Run 1 shows what ignoring that limit costs.

## Power loss under load, for release 0.7.0

**The question, written before the run.** Checkpoints now follow another schedule, and a busy loop paces itself by its log. One host cannot drop unsynced writes.
Does every answer that a client received still hold after a real power loss of a node, of a site and of all nine nodes? Nine machines of two cores and one for the load are the
smallest cluster in which each node loses its power alone.

**The run.** Commit cf2cde10, `bench --config ... --rate 8000 --duration 240s --connections 600 --instruments 2000 --seed 91`, with a log of 64 MiB so that checkpoints never
paused, and no warm-up. Each restart began 3 s after the power loss, without its continuity record, as after a reboot. The clocks were not offset.

| Second | Power loss | Then |
|---|---|---|
| 15 and 35 | a1, and then b2 | The others kept filling |
| 65 | Site c | Attested from second 88. The venue was back at its full rate by second 114 |
| 145 | All nine nodes | Attested from second 172. Full rate by second 198 |

**There was no violation in 2,692,342 requests, and the three digests were equal.** About 473,000 requests of the two outages have no final outcome, which matches
the count of `OUTCOME_UNKNOWN` answers. This is one run. The machines keep direct writes at a power loss and tear no block, so it tests history, snapshots and the order of
their syncs, and not the log's own flush. It predates the start of a replacement site from a snapshot.
