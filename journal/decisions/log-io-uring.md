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
| Who starts a segment? | The loop, if a file can be reused (see below). The writer thread otherwise | Always the loop: creating a file and syncing its directory block |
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

## A linked `fdatasync` instead of `O_DSYNC`: rejected

The `dio` worker runs on the CPU that takes the disk's interrupts, so any other thread there delays all logs. A write that is linked to
an `fdatasync` has its worker on CPUs that we choose. We expected that to remove most of the log's tail.

A C probe ran nine writers of 12 KiB, at most 400 µs apart, on an idle 32-vCPU Zen 3 VM. Variants alternated every 0.4 s, eight times in each
of three runs. *Durable* is the time from a uniformly distributed arrival to the end of the commit that carries it. Cores are the whole host's.

| Commit | Commits/s | Durable, p50 µs | Durable after over 3 ms, % | Cores |
|---|---|---|---|---|
| `O_DSYNC` through io_uring, as built | 18,300-19,600 | 595-680 | 0.00-0.04 | 1.34-1.41 |
| Linked `fdatasync`, workers on four shared CPUs | 16,700-18,700 | 707-800 | 0.01-0.12 | 1.92-2.13 |
| Linked `fdatasync`, worker on the writer's CPU | 18,100-19,400 | 650-726 | 0.00-0.04 | 1.78-1.95 |
| Blocking `pwrite` with `O_DSYNC` | 17,100-19,700 | 638-783 | 0.01-0.02 | 0.87-0.95 |
| No flush, which is not durable | 20,000-20,400 | 366-396 | 0.00-0.01 | 0.94-1.02 |
| As built, 8 KiB at most 100 µs apart | 21,000-24,800 | 545-644 | 0.00-0.06 | 1.37-1.40 |
| As built, 20 KiB at most 800 µs apart | 10,500-10,600 | 729-778 | 0.00-0.06 | 0.81-0.86 |

The link is slower and costs half a core more, and the bare disk has no tail worth removing while the interrupt CPU is left alone. The interval
matters little either: the disk serves one flush at a time, so nine writers get about 20,000 commits/s however often they ask. Doubling the interval
costs 0.1 ms and saves half a core. The blocking writer's figure leaves out the two wake-ups between it and a loop.

**Wrong guesses.**

- Without a journal, ext4 writes a file's inode in each `fdatasync` after the modification time has changed, which is 250 times a second. On another
  VM, single writers stalled for 20 to 50 ms, and their files shared one block of the inode table. Separating the inodes changed nothing on either VM,
  and writes without any flush stalled there too. That VM's host was overloaded.
- Background appends of 20 or 90 MB/s seemed to delay 2 to 3% of arrivals by over 3 ms, and overwrites at most 0.1% on a quiet host. The share did not
  depend on the rate, and equals one stall of about 10 ms per trial. Each trial began by truncating nine files, on a disk mounted with `discard`, so the
  likely cause is [freeing blocks](../measurements/background-write-pacing.md), not appending. A block trace of 9 s of the peak had no discard.

## Starting a segment on the loop

The writer thread used to commit the first batch of every segment, and then opened, locked and evicted its file. In a run of 60 s at the peak that took 1.3 ms of CPU time, which is cold code, and
0.7 ms in run queues, for each of about 160 segments. The node's log was blocked meanwhile, for longer than the timeout of a [commit round](commit-rounds.md). A [smaller log](log-size.md) doubles the number of segments.

The thread now opens all files of the pool after the run's first batch, and is needed again only if the pool grows. That costs one more descriptor per file. By arithmetic it removes a pause
of 2.3 ms from 0.14% of a node's time; the effect on a fill's p99 is too small for one run to show.

## Limit

The modification time is updated inside the submission. A file system with a journal can wait there for the disk, so a hung
disk can block the loop. The mount option `lazytime` keeps that update in memory. Neither case was tested. `IOSQE_ASYNC`
on every write would rule out the wait, but would restore the wake-up that the ring is meant to save.
