# Books that trade blocks

This describes rules versions 4 and 5. [Version 6](size-aware-parking.md) parks these books differently, and [explains the refusals](whole-fills.md#contended-blocks).

## Problem

On `blocks`, an order takes 40 to 100% of a posting, and a book has one or two postings. An equal split leaves a site a third, and parking
a tenth, so 2% of fills were local. Without parking it was 25%.

A book there gets one order in 30 s, so its own history says nothing in time. The first four orders of every book therefore also vote on
an assumption for the whole shard, and a scan releases or parks the other books when it changes.

## Options

`RebalancingBenchmark default blocks 2000 60 100`. *Parked below* is the holding, as a fraction of the mean posting, under which a block book is still parked.

| New posting | Parked below | Local fills % | Refused % | Transfers per 1,000 orders | Reclaimable % |
|---|---|---|---|---|---|
| Split, as before | Always | 2.1 | 2.04 | 1,315 | 82 |
| Split | Never | 23.1 | 2.06 | 936 | 1 |
| Split | 0.4 | 22.1 | 2.09 | 1,092 | 32 |
| Whole | Never | 28.4 | 2.07 | 830 | 1 |
| **Whole** | **0.4** | 27.6 | 2.10 | 942 | 19 |
| Whole | 0.7 | 15.6 | 2.02 | 1,080 | 40 |

A third of one posting fills no block, so parking it is almost free. 0.4 is also this workload's smallest order, so the constant is fitted to it.
On seed 2, which was not used for tuning, 27.6% of fills are local over 60 s and 25.7% over 20 s. `open`, `scarce`, `bursty` and `quotes` keep their
local fills and refusals within 0.01 points, and their reclaimable quota.

The cost is that 20% of a cut-off site's quota in these books can be reclaimed, where it was 82%. A venue that values recovery above a round trip
per block should set bit 128 of `disabled_features`.

## Refusals did not fall

The goal was 1%, and no option moved them from 2%. On seed 2 the three sites fill 99.85% of the central book's quantity over 60 s and 100.3%
over 20 s, yet score 2.1% and 1.5%. The measure adds up the books that fill less and ignores those that fill more. Here they differ because another of
three simultaneous orders wins, or another posting is used up. A price protection bound of 0 lowers it only from 1.62% to 1.52%, and costs 10 points of local fills.
