# Parking by order size

## Problem

Parking 70% of a third leaves a site a tenth of a quiet posting. In a list of 200 orders, each for a fifth of its quote, all 200 queued. Keeping a
quarter makes them local, but then only a quarter of a cut-off site's quota can be reclaimed.

## The two policies

| Policy | Rule |
|---|---|
| Fixed, `disabled_features=512` | `park_percent` of every holding, except in [books that trade blocks](block-books.md) |
| **Size-aware** | The same where orders are small. Where they exceed a tenth of a posting, each site keeps a quarter of each remainder, and the sites restore that after each order |

`RebalancingBenchmark cut`, seed 2, with [whole fills](whole-fills.md) in both. The cut isolates site c from halfway.

| Workload | Policy | Local fills % | Refused % | Transfers per 1,000 orders | Cut: reclaimed % | Cut: refused % |
|---|---|---|---|---|---|---|
| `lists`, 2,000/s, 60 s | Fixed | 23.1 | 0.00 | 1,171 | 72 | 13.2 |
| | Size-aware | 44.2 | 0.00 | 3,050 | 24 | 10.1 |
| `blocks`, 2,000/s, 60 s | Fixed | 16.7 | 1.23 | 994 | 21 | 20.3 |
| | Size-aware | 29.4 | 1.20 | 2,249 | 25 | 17.6 |
| `open`, 150,000/s, 10 s | Fixed | 98.86 | 0.07 | 17.3 | 68 | 1.44 |
| | Size-aware | 98.90 | 0.07 | 19.2 | 68 | 1.43 |
| `scarce`, 150,000/s, 10 s | Fixed | 98.30 | 0.22 | 19.7 | 68 | 4.44 |
| | Size-aware | 98.34 | 0.22 | 21.7 | 68 | 4.43 |

Size-aware parking is the default. It nearly doubles the local fills of block books, and changes little elsewhere. We expected it to lose in a cut, but it
refuses less there, although it reclaims a third as much on `lists`: the isolated site cannot use its own reserve either. Fixed parking is better when the
isolated site takes no orders, and it logs a quarter fewer events on `lists`.

## Books without a history

Most block books have had no order when their first one comes. The shard therefore pools the first four orders of its books, by the number of digits of
the postings, so that lists in millions and a flow in hundreds do not outvote each other. A site counts its own traders twice.

A new shard has no orders at all, and any fixed assumption fails someone. "Large" would re-park all books of `open` in its first seconds, and "small" would
make the first list wait. So the posting's own size decides until orders contradict it: from 10,000 units, orders are assumed to be large.
A wrong assumption costs one scan of the shard's books.

## Books that trade blocks

Local fills on `blocks` fell from 28% to 16% with whole fills, because an order no longer takes a worse posting that its site happens to hold. Seed 100:

| Arrangement | Local fills % | Reclaimable % | Queued order, p99 ms |
|---|---|---|---|
| New postings whole, holdings above 40% of a posting unparked | 16.5 | 20 | 161 |
| The whole book at one site | 36.6 | 1 | 95 |
| The best posting at one site, the rest as in the first row | 32.4 | 7 | 161 |
| **The best posting at one site, the rest parked** | 29.4 | 22 | 161 |

The last row is the only one that is no worse than release 0.6.0 in both of the first two columns. A small order now counts three times against the
assumption of blocks, because equal shares fill every small order locally and a whole posting only a third of them.

## How often a quarter fills at once

We counted the orders of up to a quarter of the best posting's remainder. `lists`, seed 100, 60 s:

| Setting | Filled at once % | Events per order | Reclaimable % |
|---|---|---|---|
| **Default** | 99.2 | 16.9 | 24 |
| `park_idle_ms=500` | 99.7 | 18.9 | 24 |
| `park_idle_ms=100` | 99.9 | 20.7 | 25 |
| No parking, and so no review | 94.1 | 8.4 | 0 |
| Fixed parking | 50.4 | 12.6 | 72 |

Nine in ten of the default's misses come within two seconds of the book's last order or posting, before the sites have restored their quarters. Restoring them sooner costs more
events than it gains fills. In the quiet books of `open`, 99.1% of such orders fill at once, because most are far below a quarter: a share there is a tenth, so that two thirds stay reclaimable.

## What failed

The sites classify a book separately, and can disagree. In one simulator seed, one site evened out a posting, the other two sent it back, and that never
ended. A review now transfers only within five seconds of an order or a change of assumption.
