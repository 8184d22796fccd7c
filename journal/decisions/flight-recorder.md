# How is a slow fill explained?

**Problem.** At the peak the fill p99 was 7 to 1,116 ms, and the histograms could not say why: they show that some commits and some iterations
were slow, but not which of them a slow fill waited for. An earlier trace was written for one experiment and discarded. The stall of
1.1 s happened once, so a trace that has to be switched on would miss the next.

**Decision.** Every loop records its own delays, always, and only those over a threshold. Nothing is added to any message. `bench` reads the
records after the load and joins them with what the generator saw. An operator reads the same records at `/trace`.

| Option | Why not |
|---|---|
| Time stamps in every message | Changes three wire formats, costs every request, and names a stage but not what held it |
| JFR | Its samples are 10 ms apart or more, and it sees neither run queues nor steal. Not measured |
| `perf sched` or eBPF | Needs privileges and a tool, and knows nothing of stages or orders |
| Stalls alone, matched by overlap with the fill's interval | A loop that is 10% in stalls overlaps most fills, whether or not it held them |
| A mapped file, which would survive a crash | Writeback of a mapped page blocks its writer. That is why the JVM's own counter file is off |
| Fetching the records every second | The requests would run on the CPUs that are being measured |

**The join.** A fill's index in its origin log is known to the leader, the gateway and the client, and names no account. With it the
gateway's `fill` and the leader's `entry` give up to seven exact times on one path. Each stage between two of them is divided among the stalls of
only those threads that could hold the order then. A commit goes to the leader's loop, and otherwise to the replica that was second fastest,
because the slowest costs nothing. What no delay covers stays with its stage, or is unattributed if the stage is unknown too.

**What a thread did.** CPU time, run-queue time, voluntary switches and page faults take three system calls. Reading them in every iteration would add about
three calls per request. They are read every 2 ms and after each stall; the short iterations since the last reading count as CPU time, and the
loop's own sleeps are subtracted from the switches. What remains without a switch is the hypervisor's.

**Cost.** In a loop that did nothing else, an iteration without a reading took 7 ns, and a reading 3.0 to 3.4 µs of thread CPU time. That is 0.16% of a loop, or
0.2 µs per request over 27 loops at the peak. It was not compared on a cluster, whose runs differ by more.

## Validation

One site of three nodes took 2,000 orders/s with `log_io_uring = false`, at a steal of 0.05 cores. Each delay was planted twice: threads were stopped with
`ptrace`, and the process with `SIGSTOP`. The table has every fill over 20 ms that was sent during a planted delay.

| Planted | Fills | Attributed to the planted thread | State |
|---|---|---|---|
| A gateway loop stops for 100 ms | 108 | All | `blocked` |
| A shard loop stops for 60 ms | 48 | All | 38% `blocked`, 62% `host` |
| Two log writers stop for 100 ms | 320 | All | `log_write` |
| One log writer stops | 0 | | |
| The generator's loops stop for 100 ms | 333 | All | 54% `blocked`, 46% `host` |
| A node's process stops for 60 ms | 81 | All | 67% `blocked`, 33% `host` |
| A real-time process takes a gateway's CPU for 90 ms | 95 | All | `run_queue` |
| Nothing | 0 | | |

The thread is reliable, but `host` can be wrong: every wait over 8 µs counts as a sleep, and one that made no context switch hides a real one. Compare it with
`host_steal_cores`. Collector pauses and page faults were not planted. At the peak, 0 to 6.5% of the fills over 5 ms were unattributed in ten runs, most where a ring had wrapped.

## What went wrong

- Stopping two log writer threads first gave `stage:commit` without a thread, because a write was timed from its start. The wait for that thread is now recorded too.
- The first version attributed every fill. After an overloaded run, with two million fills of 400 ms, it had not finished when the run was ended two minutes later. The work
  grows with the sum of the latencies, so beyond 5,000 s the fills are sampled, and `sample_interval` says so.
- Rings of 131,072 entries held only 6 to 12 s on a host whose median commit was over the threshold of 2 ms. They are now up to four times as large.
