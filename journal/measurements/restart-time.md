# The time from a restart to readiness

## Problem

A restarted node was ready after about 34 s, most of it warm-up. The goal was 10 s, without a slower first second under load.
**It is not met:** a node is now ready after 18 to 30 s on a busy host.

All figures are from a 32-vCPU VM whose load average was 25 to 140, so wall times are noisy. CPU times and counts are steadier.

## The limit

With no warm-up at all, a node was ready after 8.1 s: 4 s for two JVMs and the touching of the heap, and 4 s for recovery. Compiling
the order path takes 19 s of CPU in C2 and 5 s in C1, which is 8 s on three cores before any traffic. So 10 s needs compiled code that
survives a restart.

## JDK 25's ahead-of-time cache: rejected

The warm-up alone, one run each:

| Variant | C2 CPU | C1 CPU | C2 compilations | Deoptimizations |
|---|---|---|---|---|
| No cache | 19.5 s | 5.5 s | 3,849 | 816 |
| Cache, ZGC | 19.2 s | 5.4 s | 3,816 | 861 |
| Cache with `-XX:+AOTClassLinking`, ZGC | 17.3 s | 5.1 s | 3,608 | 761 |
| Cache, G1 | 17.3 s | 8.7 s | 3,232 | 196 |
| No cache, and thresholds that ignore the compiler's queue | 22.3 s | 8.1 s | 4,201 | 1,022 |
| No cache, and C2's thresholds at about a third | 27.5 s | 5.5 s | 5,667 | 1,423 |

With ZGC the JVM writes a cache without linked classes, and the counts show no use of its method profiles. It refuses to run ZGC on a
cache that G1 wrote. With G1 the profiles work: profiling compilations fall from 9,846 to 1,080. But the cache holds no compiled methods, so
C2 does nearly the same work, and G1 [pauses](jvm-options.md#collector). Try again when a JDK caches code and supports ZGC.

## What was changed

A timeline of one 30 s warm-up showed where the rest went.

| Part | Time | C2 CPU | Change |
|---|---|---|---|
| Starting the first cluster | 5.2 s | 4.0 s | It now runs beside the real node's recovery |
| First round | 9.2 s | 11.5 s | Three intervals and the partition, instead of six |
| Engine warm-up, and starting the second cluster | 3.3 s | 1.8 s | They now run beside the first round |
| Second round | 12.3 s | 2.2 s | Three intervals and no partition, instead of waiting for a quiet compiler |

The old stopping rule measured the compiler's wall time, so a busy host prolonged it. A round now also needs 40,000 execution reports,
because call counts decide what is compiled. Shortening the rounds alone gave a warm-up of 15 s, and overlapping them 10 to 17 s,
against 21 to 27 s. The start beside recovery hides 3 s of it, and recovery still took 3.3 s.

One node of nine (`cores = 3`, 1,536 MiB) was restarted on the old and new code in turn. The cluster then took 15,000 orders/s for 10 s.

| | Before | After |
|---|---|---|
| Seconds until ready | 35.4, 34.2, 29.3 | 19.3, 29.6, 18.2 |
| CPU seconds until ready | 120, 95, 105 | 78, 72, 77 |
| C2 compilations in the first second of load | 1, 3, 1 | 6, 5, 1 |
| Deoptimizations in the first second | 1, 1, 0 | 15, 0, 2 |
| C2 compilations in the whole load | 33, 22, 32 | 43, 46, 37 |
| Deoptimizations in the whole load | 2, 8, 0 | 21, 5, 8 |
| Compiler CPU seconds in the whole load | 0.2, 0.1, 0.2 | 0.2, 0.4, 0.3 |

So slightly more is left to compile; a node without any warm-up spent 4.2 s. The effect on latency at the peak rate was not measured here.

## Wrong guesses

- The 21 deoptimizations looked like a cost of the shorter rounds. But the first run on each of four new clusters had the most, on the old code
  too (39, in a window that also covered a history read). Probably such a node has written no history file, and the warm-up's files are in memory, so `StoredLog` meets a new class.
- Two clusters at once ran a small node out of memory, and so did one: their rings exceeded the JVM's default limit on direct memory, which
  is the size of the heap. That limit is now 1 GiB higher, rounds overlap only from a heap of 1,536 MiB, and a heap below 512 MiB skips the warm-up.
