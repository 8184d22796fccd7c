# The load generator and the checker

## Problem

The headline figure is a p99 of a few milliseconds, measured on the host that also runs nine nodes. The generator must
send 210,000 requests/s over 9,400 TLS sessions and keep every answer, without its own collector, compiler or disk
writes appearing as the venue's latency. All figures below come from a 32-core VM that other jobs were loading heavily.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Which postings do open-loop dealers update? | Follow the venue's answers; pick blindly; follow a model | A zero-latency central book inside the workload. Answers would close the loop and make runs incomparable. Blind picks would mostly hit sold-out postings of the hot instrument, and rejections are cheap |
| When are requests generated? | During the run; before it | Before it, while the cluster starts. It costs about 2 µs per request (23 to 30 s for 13.1 million), too much for the send path |
| Where is the record? | Heap; mapped files; native memory | Pre-touched native memory. Mapped files would be written back to the disk that the nodes fsync on |
| Who paces? | A pacer thread; each event loop | Each event loop, on its own timer, so a request needs no cross-thread wake-up |
| Generator warm-up | A mock gateway; the measured cluster; a throwaway cluster | Three throwaway one-node sites. A mock is a second protocol implementation, and the measured cluster must open cold |
| Oversell check | Totals at the end; timestamp order | Timestamp order per posting. Totals miss an oversell that a later increase covers |
| Proof that fills survive | Compare log positions; read the history | Read all of it through the public query, in ranges spread over the sites. A position says nothing about the event stored there |

## Wrong guesses

- **One thread per 40,000 requests/s.** With 9,400 sessions, two threads sent 27,000 requests/s: about 60 µs each, 38% of
  it in system calls. Pacing and recording were 6%. The default is now a thread per 10,000 requests/s, up to a quarter
  of the cores beside a local cluster.
- **512 requests per timer.** A loop that fell behind never had two requests of one session to put in one write, so
  it could not catch up. The limit is now 16,384. This, the thread count and a new TLS path in the client changed
  together, and the generator then sent 210,000 requests/s; their separate gains were not measured.
- **Workload generation is bound by the collector.** It took 23 s with the serial collector and huge pages, 24 s with
  the parallel one, 28 s with Shenandoah and 30 s with ZGC.
- **One thread can apply all faults.** A `save-disk` delayed another node's `kill` by 585 ms. Each target now has its
  own thread.
- **The record is needed only with `--record`.** The first real violation came in a run without it: 8 fills of 1.3
  million orders never reached their dealers. The likely cause was a gateway that discarded deferred output when it
  shrank an idle session's buffer. A failed run now always keeps its record, and the message says whether the reports
  skipped the fill or ended before it.

## The time and memory around a run

One 10 s run at 150,000 orders/s before and one after, on a loaded host. The nodes and the launcher changed between them too, so
the changes named here explain only part of each difference.

| Phase, in seconds | Before | After | Change |
|---|---|---|---|
| Start and warm-up | 47.7 | 39.3 | |
| Accounts, instruments, logons and set-up | 13.5 | 11.3 | The collection runs during the idle 3 s |
| History read and shutdown | 12.4 | 4.6 | The nodes' background threads had stayed on their 6 CPUs. The nodes now exit during the check |
| Check, report and exit | 12.7 | 10.2 | Consecutive ids need no search, and the data is deleted in parallel |

Ten minutes at that rate are about 430 million responses. As rows of 80 bytes they would take 35 GB; packed, we calculate about half
of that. A narrower fixed row with an overflow table would have saved only 40%, and was not built.

## Two million violations in a healthy run

One run stalled for a second, held 281 elections and reported 2,119,293 violations; its output was deleted before anyone read it.
A storm of pauses did not reproduce it. The count matches the reports after the stall, and the run took 35 s longer with no more
CPU time, so we infer that the host was suspended and its wall clock stepped. The checker compared timestamps with monotonic receipt
times. It now measures such a step, allows for it, and reports it as `host_clock_step_ms`.
A step of 30 s on a VM reproduced the stall, the elections and the false violations. That shows the mechanism, not that it caused
the first run.

## An unfamiliar trace

A random trace of 140,000 requests/s, with DAY orders, minimums and every account at all sites, had a p99 of about 300 ms in its first second.
We suspected the nodes' warm-up, but they hit only two new branches. The generator's own warm-up has no DAY order, so its event loops were
deoptimized at the open. Its JVM now compiles without uncommon traps. Alternating checked runs, in ms:

| Load | Generator lag p99, with traps | Without | Fill p99, with traps | Without |
|---|---|---|---|---|
| The trace, two pairs | 162, 7.2 | 2.2, 2.0 | 303, 103 | 24, 304 |
| `open` at 150,000 orders/s, one pair | 7.0 | 7.6 | 46 | 40 |

The run with 304 had a stall of 402 ms and unplanned elections, whose cause was not found. With this trace the three CPUs of the
background threads were saturated.
