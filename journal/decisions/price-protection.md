# Price protection and refused demand

## Problem

With 900 offered at 99.5 and 9,000 at 101, an order for 200 got 90 at 99.5 and 110 at 101, while its own site's reserve held 210
at 99.5. A site used its reserve and its peers only when an order was short, never for price.

## The default bound

`RebalancingBenchmark protection`, seed 1, 20 s at 150,000 orders/s. Cells are `open` / `scarce`. Price is cents per lot against the
central book, and transfers are per 1,000 orders.

| Bound, basis points | Local fills % | Refused % | Price | Transfers |
|---|---|---|---|---|
| 0 | 95.16 / 94.01 | 0.08 / 0.27 | -0.006 / -0.008 | 49.4 / 51.8 |
| 1 | 96.90 / 95.81 | 0.07 / 0.25 | 0.010 / 0.009 | 32.7 / 37.5 |
| 2 | 98.24 / 97.35 | 0.07 / 0.24 | 0.034 / 0.037 | 19.7 / 25.3 |
| 3 | 98.73 / 98.02 | 0.06 / 0.24 | 0.059 / 0.067 | 14.4 / 19.6 |
| **5** | 98.96 / 98.40 | 0.07 / 0.24 | 0.084 / 0.100 | 11.5 / 16.1 |
| Rules version 3 | 98.96 / 98.41 | 0.07 / 0.23 | 0.084 / 0.100 | 11.5 / 15.3 |

The default is the tightest of 0, 1, 2 and 5 that keeps 98.5% and 98% of fills local. 3 would pass on this run, with no margin on
`scarce`. These workloads have five price levels that span 4 basis points, so a bound of 5 never restricts them. On a book whose levels
are more than 5 basis points apart, the default costs what the first row shows.

## Which prices count

A site's view of a peer is half a round trip old, and the hot book of `scarce` sells out faster than that.

| A peer's quota counts | Local fills on `scarce` with a bound of 0 |
|---|---|
| Always | 56% |
| Beyond what its orders ask for in 2.5 round trips | 93.7% |
| Beyond what its orders fill at once | 67% |
| **Beyond all that it fills** | 94.0% |

The second is the discount that queueing already used. We rejected it, because one trader's large orders at an unfillable limit
would hide that site's prices from everyone else. The third fed back on itself: once orders queued, nothing filled at once, so the
discount vanished and more orders queued.

At first a posting with any minimum was never discounted. On a variant of `scarce` with levels 25 basis points apart, small minimums on a tenth of the
postings, and more FOK and DAY orders (8 s), that left 72% of fills local. Discounting those whose minimum is within the mean order gives 93%; without protection it is 98%.

An order that waits also asks for a third of what the source would have left at that price. That raised local fills on `open` at
2 basis points from 98.14% to 98.23%.

An order with a better price within reach fills nothing beyond its bound, even if it will need the worse price in the end. Filling
that part at once would risk less, but the rule would no longer fit in a sentence.

## Refusals that never ended

After a peer's clock fault, a healthy site refused orders that might not wait, with a share of 0 and 743 million in its reserve.
Only a fill or a waiting order released a reserve, so nothing ended that state. Now a refusal fetches quota.

A push explains the share of 0. It is sized by the whole holding and takes the reserve first. But for the round trip in which a park is
undecided there is no reserve yet, and the only movable quota is the 30% that the site meant to keep. The peer had been fenced, so on its
return it was short, and a push in that window gave it the whole share. A reserve that is unusable during a vote has the same effect.
`RefusedDemandTest` reproduces it under rules version 3; 30 simulated runs of the clock fault never hit the window, so we have not
seen the original run's events. A push now skips such a posting.

Prefetching without any discount cost `scarce` 0.18 points of local fills and 6 transfers per 1,000 orders, for quota that was sold before
the request arrived. With the discount by demand it cost nothing, but unfillable orders at a peer would keep the refusals going. The
discount by fills cost 0.01 points and 0.8 transfers, which the first table includes. A prefetch now subtracts twice that discount, and costs 0.1 transfers.
