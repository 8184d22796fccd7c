# The load generator's own delay

## Problem

At the peak, 0.4 to 2.3% of the requests left over 1 ms late, and nine loops spun for 14.8 µs per request.

All full-size runs below were on a shared 32-vCPU AMD VM with 2.5 to 4.2 cores of steal, and all were overloaded. They give counts and shares, and no latency.
**The share of late sends on a quiet host has not been measured since these changes.**

## Causes examined

| Suspect | Evidence | Change |
|---|---|---|
| Spinning | | Loops sleep until a tick. A wake-up costs a VM 20 to 25 µs, so the tick is 30 µs times the number of loops, from 100 to 300 µs |
| Collector barriers | The table below | The parallel collector |
| Collections | Shenandoah started a cycle at 9 GB, and had grown its heap from 10 to 15 GB. A sampled profile gave about 130 bytes per request in the loops, and the emulator allocates what it relays, about 110 | A fixed, touched young generation of a fifth of the maximum heap: 6 GB of 128, for an estimated 3 GB a minute. Two runs of 20 s had no collection during their load. With half of all orders refused, one allocated 5 GB a minute |
| Compilation after the open | The methods compiled in the first 4 s were those of refusals, failovers and the trace. No deoptimization hit a loop's ordinary path before the profiler attached | None |
| Page faults of the record | At most 3 faults per loop in 12 s of one run, and no profile sample in one. The trace still blamed them for up to 11% of the slow fills, which is unexplained | Rows are sized for long ids |
| Progress output | 2% of a shared CPU | None |
| Balance | Accounts were assigned by request count alone, without regard to their site | `LoopAssignment` evens out each site's requests and expected responses. Gain not measured |
| Other threads on a loop's CPU | Three loops waited 2 to 6 s of 12 in a run queue, on a host with other work | None here |
| Link emulator | 1.3 µs per request, three quarters of it in the kernel. With the shared CPUs saturated, its threads waited 10 s of 12 in a run queue. That delays confirmations and transfers, and no local fill | None |

## The collector

`SessionBenchmark generated`, four variants at a time. Thread CPU per order in µs, in each of three runs. A cache miss took about 300 ns on this host.

| Collector | First comparison, no traps | With traps | Second comparison, no traps |
|---|---|---|---|
| Shenandoah | 14.0, 13.6, 13.5 | 13.1, 9.7, 11.3 | 10.4, 10.4, 11.8 |
| Serial | 9.5, 7.3, 10.0 | 9.1, 6.7, 9.3 | 9.9, 8.3, 8.3 |
| Parallel | | | 8.1, 8.2, 8.8 |
| G1 | | | 7.6, 8.6, 9.4 |

The comparison does not separate barriers from the layout that each collector leaves. G1 would refine cards on the shared CPUs, and Serial would slow the check.
Uncommon traps gain 4 to 8% without barriers. They stay off, because one deoptimization on a loop costs more of the tail.

The price is pauses, which also stop the emulator. The full collection took 211 and 623 ms, so it moved ahead of the postings. Young collections
took 38 to 205 ms while the history was read and checked. A load of over two minutes will have some.

## Fewer CPUs

Not yet. In an overloaded run the loops took 32 µs per request, which is 6.7 cores: 12 in `send` and `recv`, 4.2 in TLS, and most of the rest in the library.
