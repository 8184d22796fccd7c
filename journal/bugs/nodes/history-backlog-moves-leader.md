# A replacement site changed leaders throughout its import

**Found.** Two simulator seeds missed the 20 s progress limit. In one, a shard of a replacement site changed its leader 35 times in 21 s.

**Cause.** A replica declared itself unfit to lead whenever one maintenance tick found 64 history blocks unwritten. A burst of imports
does that on all three replicas, for one or two ticks of 50 ms. The first follower to recover looked healthy, so the leader handed over. That
dropped the batches in flight, and the next burst, about 1.4 s later, moved the leadership again. A log line at each change of fitness
showed it: in the stretch that I read, the backlog was the only reason.

The simulator's blocks are up to 1,024 times smaller than a real node's, where the limit is 8 MiB for each log. It was not seen on real nodes.

**Fix.** The backlog must last for 1 s, as a stall of the write-ahead log must. A backlogged replica still stops writing new entries at once.

| Seed 286, with the change applied only to the replacement, so that the faults replay | Last term of its three shards | Result |
|---|---|---|
| Before | 20, 14, 5 | Not ready after 20 s |
| After | 6, 5, 3 | Passed |

**Wrong guess.** The placement planner, because an import is a surge of load. A script that only replaced a site after 3,000 fills
did not show the bug either, so the test slows the leader's disk instead.

**Cost.** A leader whose history writes hang applies what its followers commit for up to 1 s longer, and keeps those events in memory.

**Test.** `HistoryBacklogScenarioTest`.
