# An apply thread for each CPU with idle time

## Problem

At 150,000 orders/s the shard loops that follow the hot shard took back 245 to 320 MB of followers' entries in 80 s, about a tenth of their time, and were 88 to 90% busy.
They caused most slow fills. The apply threads ran for 2.4 cores and waited in run queues for 6.5, while the gateway loops' CPUs were a third idle.

A thread with `SCHED_IDLE` has almost no weight, so Linux balances it towards the CPUs with the least load. Those are the shared ones, which the nine threads had saturated.
A loop's CPU is idle only for 100 to 200 µs at a time, which is too short for it to pull a thread.

## Options

A temporary build switched each option at random during one run; [switched-scheduling.md](../measurements/switched-scheduling.md) has the method.

| Option | The apply threads' cores | Fill p50 | Verdict |
|---|---|---|---|
| One thread on all CPUs of the node (0.7.0) | 2.4 | | |
| Not on the shard loop's CPU | +0.35 | −10% ± 5 | Too little: the followers need about 3.7 cores |
| Also on the load generator's CPUs | +0.37 | +2% ± 5 | Linux does not move it there either |
| The loop takes a batch back only above 8 MB instead of 768 KiB | +0.24 | −16% ± 3 | Shows what the loop's share costs. The backlog would grow without limit, and lengthen a failover |
| One thread on the shared CPUs, and one pinned to each loop's CPU, with one queue | 3.4, in another run | | The thread on the shard loop's CPU added only 0.1 to 0.2 cores, and spinning there gains more |
| **The same without a thread on the shard loop's CPU** | The gateways' CPUs add 0.4 on a fast host, and 0.9 to 1.1 on a slow one | | Chosen |

Two followers can now apply at the same time. They could before, when the loop had taken one back. A completion no longer waits for those of earlier jobs.
