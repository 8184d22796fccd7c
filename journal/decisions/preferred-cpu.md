# A loop prefers its CPU instead of being pinned to it

**Problem.** Nearly every run at the peak had loops that waited 25 to 100 ms in the run queue of their own CPU, about once a second somewhere among the 27. The load generator's
loops had them too, so the other thread is not the node's. The benchmark's VM runs a kernel with `preempt=none`, in which a kernel thread keeps its CPU until it yields. One such stall
delays about as many orders as the slowest 1% of a second.

| Option | Result |
|---|---|
| Nice −20 and the shortest time slice | Tried earlier. Two of three runs still had stalls of 62 to 72 ms: priority does not preempt the kernel |
| Stop or confine the other thread | It belongs to the host's set-up, which a node does not own |
| No pinning | Loops then share CPUs with each other and with compression; see [dedicated CPUs](../measurements/dedicated-cpus.md) |
| **The loop's CPU and the shared ones, and a second thread that moves the loop back every 50 ms** (`PreferredCpu`) | Chosen |

A script switched four variants every 3 s within three runs of 60 s at 150,000 orders/s, so that all met the same host. The runs had 0.38, 1.25 and 0.04 cores of steal.
The table counts the run-queue stalls among each run's 20 longest delays.

| Variant | Stalls in each run | Longest, ms | Median one-second p50 | Median one-second p99 |
|---|---|---|---|---|
| Pinned | 5, 6, 1 | 91 | 4.7, 6.9, 3.6 | 10, 36, 16 |
| Pinned; the apply threads may use the generator's idle time | 3, 6, 0 | 93 | 4.9, 6.1, 3.8 | 12, 26, 9 |
| **Preferred** | 1, 3, 0 | 61 | 4.4, 7.2, 3.8 | 10, 16, 7 |
| Both | 1, 0, 0 | 23 | 4.0, 5.4, 3.7 | 9, 12, 6 |

So the two pinned variants had 21 stalls and the two others 5, with no cost in the median. Each median has only 4 to 10 seconds, so the p99s are weak evidence. The stalls that remain are those in
which the shared CPUs were busy too, or the host had taken the virtual CPU; the two were not told apart.

**Wrong guesses.**
- That the nodes lack the two idle cores of the generator's CPUs. Lending them to the apply threads changed the median by less than its spread, so the layout stays.
- That the other thread is the memory monitor `kdamond`. The script recorded no CPU time for it in these runs. The thread is still not identified.
