# A restart of all nodes under the peak

**The question, written before the run.** After all nine nodes restart under 150,000 orders/s with the hot instrument, is any order refused from 15 s after the last node's readiness?
In release 0.7.0 [one node kept 63 of 65 leaderships](../bugs/nodes/restart-concentrates-leaderships.md). One host cannot answer that: nine warm-ups and the load would share its CPUs, and
a node that leads everything could borrow those of its idle peers. The smallest cluster has one machine per node, with the six cores of the run that showed the bug, and one generator per site.

## Method

Twelve virtual machines of six cores, new ones for each run, with 70 ms between sites and default settings. Their speeds differ by up to a factor of 2, traffic passes through user-space tunnels,
and the clocks were not offset. Three generators ran `bench --config ... --workload open --rate 150000 --duration 160s --seed 71 --connections 42 --dealers 12`.
At second 15 every node was killed and lost its continuity record, as in a reboot. It started 3 s later, and each site was attested from second 30. The clients kept sending, so 20 s of requests were waiting.
A script read each node's readiness, leaderships and refusal counters every second. The three runs took 34 core-hours.

## Results

| Run | Build | Last node ready | Last refusal as overloaded or unavailable | Most leaderships on one node |
|---|---|---|---|---|
| 1 | Handovers complete, and a warm-up concentrates nothing | Second 88 | **Second 156**, at site a only | 44 |
| 2 | And a fourfold rise of load counts during a backlog | Second 105 | **Second 156**, at site a only | 37 |
| 3 | And a doubling counts, and the last cold node hands over | Second 86 | **Second 70** | 50 |

**Run 3 meets the requirement.** From second 101 each site had about 750 refusals a second for lack of inventory, as before the restart, and every request from second 71 on had an answer.
The checker found no violation at any site. It is one run, and its machines may have been faster than those of run 2.

1. Site a's leaderships were even by count from second 52, but no load was measured during a backlog. By the counts, the hot shard stayed on a loop with about eleven others, and its backlog of 1.8 million events did not shrink.
   Our script stopped the nodes before the history was read, so this run's answers were not checked.
2. The hot shard was on a machine half as fast as its fastest peer, which had refused orders at the open too. It stayed cold for 28 s longer than the others, built a backlog of 3 million events, and kept nine other shards on its loop.
   Two generators found no violation, and the third's check ran out of time.
3. Sites a and c stopped refusing at about second 55, and b within 5 s of its second node's warm-up.

## What remains

- An attestation reaches the nodes one after another, so the first elections are uneven. Balancing starts 10 s later. With an attestation after every warm-up has ended, those 10 s count against the 15; that was not run.
- Until two nodes of a site are warm, it cannot carry the peak on these machines: run 3 refused 3.3 million requests as overloaded, three quarters of them from the waiting 20 s.
- Placement assumes equally fast nodes, and does not move a hot shard off a slow one.
- In run 3, b1 and b2 became unready again for 40 and 9 s, with one replica catching up, while the hot shard imported its backlog. No order was refused for that.
