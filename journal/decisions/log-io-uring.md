# Writing the log through io_uring

## Problem

At the peak, the writer threads of nine nodes took 1.14 cores for 16,000 commits/s. A commit cost 70 µs of CPU and spent
80 µs in run queues, because each wake-up costs a virtual machine about 30 µs. It took 0.52 ms on average, 1.5 ms at p99
and 5 ms at p99.9.

## Design

With `log_io_uring`, the first shard loop submits the `O_DIRECT | O_DSYNC` write whenever it flushes, after its messages to
the followers. It reads the completion from shared memory, and the ring's descriptor is in its epoll set. Other loops
append as before, and wake it. Batches start at least 500 µs apart.

| Question | Choice | Rejected |
|---|---|---|
| Who starts a segment? | The writer thread commits each segment's first batch, and then opens the file for the ring | The loop: creating a file and syncing its directory block |
| What stops a killed node's write from landing after the next replay? | An open file description lock on the segment, which the write keeps alive. Every start waits for it, whatever its own setting | The data directory's lock: it ends with the descriptor table, but Linux tears a ring down asynchronously |
| How does the compiler learn the path? | The warm-up's nodes submit their batches to `/dev/null` | The real node's idle writes, which are few |
| How does a completion arrive? | `IORING_SETUP_COOP_TASKRUN`: at the end of any system call, without interrupting a busy loop | `DEFER_TASKRUN`, which needs a system call of its own |

A release before 0.5.0 does not wait for that lock.

## Measurements

These are single runs on a busy 32-vCPU virtual machine, with Linux 7.3 and ext4 without a journal.

- **We expected ext4 to pass a write to an io-wq worker whenever the modification time changes. It did not:** 2,000 writes
  of 8 KiB in 1.3 s started no worker. Other kernels, growing files and buffered files may use one, so the node gives
  workers the background CPUs (`IORING_REGISTER_IOWQ_AFF`).
- A submission cost the caller 19 µs at the median and 210 µs at p99.
- The kernel still wakes a thread. On a disk without forced unit access, its `dio` workers flush the cache after each
  write. They used 0.2 cores in 11,700 activations per second while three nodes handled 5,000 orders/s. That time is
  not charged to the nodes, so a comparison must use the whole host's CPU time.

It is the default, because it had the lower p99 and p99.9 in both pairs of runs at the peak ([pacing.md](pacing.md)).

## Limit

The modification time is updated inside the submission. A file system with a journal can wait there for the disk, so a hung
disk can block the loop. The mount option `lazytime` keeps that update in memory. Neither case was tested. `IOSQE_ASYNC`
on every write would rule out the wait, but would restore the wake-up that the ring is meant to save.
