# One recycled write-ahead log per node

**Problem.** On this disk, 64 separately synced files take 6.7 ms at p99, and nine take 1.5 ms if they are pre-written and 3.0 ms if they grow. So all groups of a node share one log of pre-written files, and a commit is one `O_DIRECT | O_DSYNC` write. Nine such logs with 12 KiB batches and nothing else on the disk measured p50 0.73, 0.60 and 0.55 ms and p99 2.72, 1.50 and 1.08 ms. A C program with 4 KiB writes gets 0.60 and 1.50 ms, so the code adds nothing measurable.

**Hard limits deadlock.** The first design had a fixed ring per loop and a fixed pool of files. But space is freed only by a checkpoint, which must itself append. Both limits are now soft: `append` always succeeds, entries are admitted by `getFreeBytes`, and a late checkpoint makes the pool grow. Agrona's ring also needs eight times the largest record in aligned off-heap memory, which a simulator that builds nodes by the million cannot afford. A lock around two swapped buffers would be shorter than the chunk list, but lets a preempted loop block every commit of the node.

**Recycling needs care.** Three schedules shaped the format:

1. A segment's first write tears after it has destroyed the oldest file. Replay then trusts the previous header, which may still call that file live, and would report a healthy disk as damaged. Files are therefore reused one segment later than they could be.
2. Damage zeroes a segment's first block, the file looks unused, and its segment number is issued again. The old batches behind it have the right segment and batch numbers. Each batch therefore also holds its predecessor's checksum.
3. A process dies between a write and its sync, the next one replays that batch and acknowledges it, and then the power fails. Opening the log syncs every file.

**What the log cannot know.** A damaged last batch looks like a torn one, and an old copy of the disk looks healthy. A second copy of each header would separate the first pair at the price of a second write per commit, and would not help with the old disk. Raft's restart rule covers all three, so the log only has to return a clean prefix.
