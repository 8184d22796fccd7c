# An idle node's CPU

The target is under 5% of a core. Two default local clusters ran at the same time on a busy 32-vCPU host. The figures are the mean of nine
nodes, from `/proc/PID/task/*/schedstat` over three windows of 10 s, starting 20 s after they were ready.

| Thread | Before: % of a core | Wake-ups/s | After: % of a core | Wake-ups/s |
|---|---|---|---|---|
| Shard loop | 4.2-4.6 | 148 | 3.9-4.3 | 141 |
| Control loop | 1.9-2.1 | 144 | 1.5-1.6 | 94 |
| Gateway loop | 0.7-0.8 | 66 | 0.3 | 21 |
| ZGC's director | 0.5-0.6 | 109 | 0.5-0.6 | 109 |
| Whole node | 7.9-8.6 | | 6.7-7.2 | |

Leader announcements were sent with the replicas' statuses, which are spread over five ticks, so every tick of every node woke all
gateway and control loops of the site. They now go out in one tick, and not to the control loops, which ignored them.

Nine minutes later, after a million fills, the same nodes took 4.9 to 6.2%. The target is still missed. A wake-up costs 50 µs or more on
this VM, and the shard loop's rest is Raft heartbeats every 50 ms and shipping heartbeats every 100 ms. Suspending those of idle groups
would change failure detection, and was not tried.
