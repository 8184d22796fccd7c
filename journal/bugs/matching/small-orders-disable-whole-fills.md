# A few small orders made the next block split

An independent tester (a model) sent twelve orders for 100, and then one for 3,000,000 against 5,000,000 at 100 and as many at 100.04. It got four
fills, and 44% of it paid the worse price, although every other order had ended. In random books, 12% of the waiting orders differed from one central book
when a third of them followed such a burst.

**Cause.** A busy book allowed no claims if a peer's decayed order count was at least 1. That ignores the orders' sizes. The count also decays by orders, not by
time, so two orders of a peer, however old, made a burst at one site count as contention.

**Fix.** An order may claim unless the peers' forecast demand within 2.5 round trips reaches its quantity.

| An order may claim if | Differing orders, of about 3,160 | `open`: local fills % | Price, basis points | Queued order, p99 ms |
|---|---|---|---|---|
| The book has no peer orders, or is not busy | 271 of 2,347 | 98.91 | 0.050 | 157 |
| The peers' forecast fills are below its quantity | 1 | 98.87 | 0.044 | 251 |
| **Their forecast demand is** | 0 | 98.88 | 0.044 | 235 |
| Their demand and four times their fills are | 22 | 98.90 | 0.047 | 180 |

`open` is `RebalancingBenchmark` at 150,000 orders/s for 10 s, seed 7101. Fills alone also miss a peer whose orders have found the book empty.

**Cost.** The 1% of `open`'s orders that queue have a longer tail, and transfers rise from 18.9 to 21.5 per 1,000 orders. The effect on CPU time was not measured.

**Test.** `WholeFillTest.blockAfterABurstOfSmallOrdersGetsOneFill`.
