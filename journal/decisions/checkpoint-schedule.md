# When checkpoints are taken

**Problem.** Every run of 60 s at the peak had 6 to 10 consecutive seconds with a fill p99 of 15 to 131 ms, from second 24 to 36. They set the p99 of
the whole run, and runs of 20 s never reached them. All 64 groups of all nine nodes fell due when half of the log was full, and took their checkpoints
within the next quarter.

## What a block trace showed

This was 90,000 orders/s with a log of 512 MiB, on a VM with 2.8 cores of steal.

| | Before the round | In the round | After it |
|---|---|---|---|
| Fill p50, ms | 3.7 to 5.9 | 11.5 to 16.3 | 2.7 to 4.5 |
| A log write in the device, p50 / p99, ms | 0.11 to 0.24 / 1.0 to 2.5 | 0.29 to 0.36 / 2.8 to 3.5 | 0.07 to 0.11 / 0.5 to 0.9 |
| Written, MB/s | 125 to 241 | 171 to 211 | 190 to 229 |

The round added few bytes and only 800 flushes a second, yet the device answered three times as slowly. The guest's queue was not at fault: 26 of about 300,000 log writes
waited there for over 1 ms. The hypervisor is the likely cause, because it serves the disk on the CPUs that the snapshots also need.

**A second finding.** The first 2 MiB of every segment were written by io_uring's worker threads, which wait for a shared CPU. The start reads each segment's header through
the page cache, read-ahead makes that 2 MiB, and a direct write over cached pages cannot start without blocking. After a restart, whole replayed segments are cached.
`DsyncFile` now drops a segment's cached pages when it opens it.

## Options

| Option | Result |
|---|---|
| A larger log | Not tried. It moves the round out of a 60 s run, and lengthens every restart |
| A round that takes half of the log, from the same threshold | The last group would pin the whole log |
| A fixed phase for each group | Pins are counted in 16 segments, and a node with few groups needs other phases |
| **Each checkpoint as late as even spacing allows** (`CheckpointSchedule`) | Chosen. It needs no state, and adapts to any number of groups |

A group now pins at most five eighths of the log, where the last of a round used to pin three quarters. At three quarters a checkpoint is still taken at once.
A group whose snapshot cannot be read used to defer its checkpoint until three quarters. That was now only two segments away, and each start takes one, so
`SnapshotReadErrorScenarioTest` lost the entries after a transient error. Such a group now waits until it pins the whole log.
The first checkpoints come earlier, at an eighth of the log, so a run of 20 s includes them too.

These are consecutive runs of 42 s at 150,000 orders/s on an otherwise idle Zen 3 VM. The device's time is the mean of a write, over 3 s.

| Build | Steal, cores | Fill p50 | p99 | The device |
|---|---|---|---|---|
| Rounds (invalid) | 16.8 | 1,061 | 47,809 | 1.2 to 2.6 ms throughout |
| Rounds, cached pages dropped (invalid) | 1.16 | 11.5 | 2,048 | 0.12 to 0.35 ms, and 4.3 to 13.8 from second 24 |
| Even spacing | 0.03 | 4.2 | 183 | 0.12 to 0.26 ms, and 1.4 to 2.0 from second 36 |
| The same with `--schedule-ids` | 0.14 | 3.9 | 9.4 | 0.13 to 0.17 ms |
| The same at 120,000 orders/s | 0.33 | 3.5 | 10.6 | 0.12 to 0.26 ms |
| Even spacing | 0.01 | 3.6 | 7.7 | 0.12 to 0.16 ms |

**Wrong guesses.** We suspected starved low-priority threads that hold a file system lock, and then the worker threads. The long stalls are in the device, and dropping
the cached pages did not remove them; its own gain was not measured. **Even spacing does not remove them either:** one of four runs still had them. They start after 24 to 36 s
and last, which fits a host that buffers the guest's writes and throttles them after some gigabytes. The host cannot be seen from here. What the product can do is write fewer bytes.
