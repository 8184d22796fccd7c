# What the venue controls cost

## The overload at the open

At 150,000 orders/s, `bench --venue-controls` had 27,000 to 40,000 requests refused as overloaded in its first seconds, and a plain run
[none](where-the-time-goes.md).

| Suspect | Test | Result |
|---|---|---|
| The walks that skip blocked postings, in the deep and parked hot book | The engine's replay at the full rate, by half-second | Wrong. The first half-second costs what the others do |
| The first grants of allowance | Reading `AllowanceService` | Unlikely. Every shard fetches its part within seconds of the limit, long before the open |
| The generator's compiler | Its deoptimization log | At most one method, because it compiles without uncommon traps. Its warm-up now has the run's controls anyway |
| **The nodes' compiler** | `-Xlog:deoptimization=debug` | The warm-up had no firm, limit, protection or client order id. The first order discarded the matcher, the planner and the apply path |

The warm-up now gives each control to some accounts and instruments only, and lets it refuse a few requests. Each round first trades without
controls, and the engine's exercise has a site without them, so the same compiled code serves both kinds of venue.

These are optimized methods that each of three nodes discarded. The nodes shared four CPUs with the generator, at 8,000 orders/s.

| Run | In the first second | In the next three |
|---|---|---|
| Plain, before | 4, 1, 1 | 5, 2, 2 |
| Controls, before | 30, 29, 28 | 4, 2, 4 |
| Controls, after (three runs) | 3, 2, 2; 2, 1, 2; 2, 2, 3 | 2, 1, 1; 1, 0, 3; 2, 1, 1 |
| Plain, after | 1, 1, 1 | 5, 5, 4 |

One run of 20 s at the peak then had no overload, and the p99 of its first second was 21 ms, like that of the others.

The logs had a cause that every run shared. The first scrape of the metrics flips the phase of each histogram's recorder, which discarded about
eight methods of the loops, 0.6 s before the benchmark's open. The warm-up now flips a recorder. The gain in latency was not measured.

Still not covered: on these saturated CPUs the warm-up often reaches neither commit rounds nor a gateway's limit of writes per poll. The set-up's
postings then discard a few methods of the loops, about 5 s before the open. The warm-up took 64 to 83 s there before the change, and 71 to 74 s
after it, or 84 to 94 s under a profiler.

## CPU time

The controls may cost 5%. At the peak they cost 4.2% of the host's time and 5 to 6.5% of the useful time, in runs that included that overload.
Nine replicas apply each request, so 0.14 µs in the engine is 1% of the host's 123 µs.

`CommandLogRecorder`, with the last argument `venue-controls`, writes a [log](engine-speed.md#method) with the same controls. A profile of its replay showed
cache misses and little else: three dependent ones in the block check, and one or two each for the allowance, the price type and the dealer's window.

| Change | Gain by itself, as a share of the profile |
|---|---|
| `ControlPrefetcher` adds those rows to the passes that load an entry's books | An order's attempt fell from 18.3 to 14.0% of the engine, where a plain one has 9%. The passes take 1.5% |
| It loads the allowance of every order, also of one whose book is cached | The allowance check fell from 1.8 to 1.2% |
| A dealer's window is read and written through one address | From 1.3 to 0.9% |
| A trailer with a client order id is copied in words | From 1.5% to under 0.7% |
| On a leader, a fill reads one object of its dealer instead of three | From 1.4 to 1.0% of the Java time of a node that leads every shard |

For the first four together, both logs were replayed at once in one JVM on one CPU, so that they had the same compiled code and the same
neighbours. Each row is one process, with nanoseconds per request over four rounds. Both builds emitted the same events.

| Build | Plain | Controls | Cost |
|---|---|---|---|
| Before | 1,719 | 2,102 | 22% |
| Before | 1,829 | 2,260 | 24% |
| After | 1,770 | 2,012 | 14% |
| After | 1,832 | 2,098 | 14% |

That is about 3.0% of the host before, and 1.9% after. Separate processes agreed on the direction but varied more: 17 to 27% before, and 13 to 28% after.
With later rules for whole fills, three processes gave 14, 16 and 18%. The log with controls is 31% larger, mostly for client order ids of 19 digits.

On the small cluster, one pair of 40 s had 302 µs of useful time per request without controls and 298 with them. Wake-ups dominate at that rate, so it says little about the peak.
