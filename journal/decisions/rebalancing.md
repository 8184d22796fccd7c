# Rebalancing

## Problem

Equal shares that never move refuse 2.5% of what one central book fills on `open`, 6.4% on `scarce` and 83% on `blocks`.
Asking a peer for each short order fixes that, but on `scarce` it sends 307 transfers per 1,000 orders of the hot
instrument and makes a quarter of all fills wait for a round trip.

## Method

`RebalancingBenchmark` runs the production engines on the benchmark's own workloads in virtual time, which takes seconds
per variant and has no noise. We tuned on seed 100 for 12 s. Tables are seed 1 for 20 s at 150,000 orders/s, with no
reserve.

## Each ingredient

Cells are `open` / `scarce`. Transfers are per 1,000 orders.

| Variant | Local fills % | Refused % | FOK % | Transfers | Hot transfers |
|---|---|---|---|---|---|
| Static thirds | 100 / 100 | 2.51 / 6.42 | 88.4 / 76.2 | 0 / 0 | 0 / 0 |
| Batched every 100 ms | 98.6 / 75.3 | 0.06 / 0.12 | 99.6 / 99.2 | 11.6 / 18.0 | 0.34 / 2.64 |
| Naive | 98.5 / 73.5 | 0.05 / 0.11 | 99.7 / 99.1 | 15.3 / 117.6 | 18.5 / 307 |
| Naive with the forecast split | 99.1 / 73.4 | 0.05 / 0.10 | 99.8 / 95.8 | 9.7 / 37.1 | 0.00 / 38.4 |
| Naive with pushes | 99.3 / 73.9 | 0.05 / 0.10 | 99.7 / 99.0 | 26.6 / 87.1 | 53.0 / 204 |
| Naive with the discount | 98.5 / 84.6 | 0.06 / 0.26 | 99.6 / 95.4 | 15.0 / 109.2 | 18.6 / 318 |
| Naive with the margin | 99.1 / 68.9 | 0.04 / 0.09 | 99.9 / 99.7 | 9.6 / 31.0 | 0.68 / 27.4 |
| Naive with the rate limit | 98.5 / 74.9 | 0.05 / 0.11 | 99.7 / 99.2 | 9.8 / 20.4 | 0.41 / 4.17 |
| **All** | 99.4 / 98.8 | 0.06 / 0.20 | 99.6 / 94.0 | 10.3 / 14.1 | 0.34 / 0.10 |
| Without the forecast split | 99.4 / 88.7 | 0.06 / 0.24 | 99.6 / 95.9 | 10.7 / 15.3 | 1.42 / 3.89 |
| Without pushes | 99.1 / 97.9 | 0.05 / 0.21 | 99.7 / 94.0 | 9.1 / 12.9 | 0.00 / 0.14 |
| Without the discount | 99.3 / 70.8 | 0.05 / 0.09 | 99.7 / 97.9 | 10.7 / 22.3 | 0.34 / 3.46 |
| Without the margin | 99.4 / 98.8 | 0.06 / 0.23 | 99.5 / 93.4 | 10.3 / 14.1 | 0.34 / 0.11 |
| Without the rate limit | 99.4 / 98.8 | 0.06 / 0.20 | 99.6 / 94.0 | 23.7 / 14.3 | 45.0 / 0.34 |
| Without gathering | 100 / 100 | 1.79 / 2.52 | 89.5 / 77.7 | 3.2 / 4.3 | 0.34 / 0.07 |

No ingredient rescues `scarce` alone. It takes the split and the discount together: once the hot book is sold out, a
peer's quota is gone before a request arrives, and queued orders then take new postings away from orders that could have
filled at once. The discount costs 4 points of FOK fills. The margin gains least.

## What failed

- **Balancing each price level.** A site also pushed when a peer filled at a worse price than it held. That cost 1 transfer
  per 1,000 orders for 0.02 points of local fills on `open`, and nothing on `scarce`. Removed.
- **Discounting a fraction of an order.** On a quiet book the discount was a few lots, enough to refuse an order for a
  whole posting. Counting whole expected orders only took `blocks` from 3.2% refused to 2.3%.
- **Retrying 20 ms after the round trip.** A contended block can need three attempts when granters' reserves are locked, and
  the third ended at 254 ms, past the quota wait. With 12 ms, `blocks` went from 3.0% refused to 2.2%.
- **A granter sent a block's quota twice**, because released reserve counts as its own until the release is acknowledged. The
  fix removed 8% of the transfers on `blocks`.
- Letting a block queue regardless of the orders ahead of it, and giving share before reserve, changed nothing.

Single changes on `scarce`, from 98.06% local fills and 13.1 transfers:

| Change | Local fills % | Transfers | Kept |
|---|---|---|---|
| Push below 70% of a site's part, not 50% | 98.19 | 16.1 | Yes |
| Push at least 2 mean orders, not 4 | 98.13 | 13.6 | No |
| Discount 1.5 round trips, not 2 | 97.83 | 13.8 | No |

## Limits of the measure

The refusal ratio counts each book that fills less than the central one and ignores those that fill more. On `blocks`
it is 0.7% for the central book against itself, once simultaneous orders are shuffled. Without a reserve we fill as many
blocks as the central book and still score 1.5%, because another order wins or another posting is used up.

The policy needs the sites to keep up with each other. With 60 ms of real one-way delay against an expected 35, `open`
refuses 0.12%; with 150 ms no request is answered within the quota wait, and it refuses 4.5%. A run on an overloaded host
(confirmations at 1.5 s at p99) refused 1.9%.

## A needless refusal on an idle venue

The simulator once saw an order refused as `NO_LOCAL_QUOTA` on an idle venue. The forecast rate is an order count over
the elapsed time, so it falls only as 1/t: after 64 orders it predicts an order per two round trips for 9 s, and after
the hot instrument's 3,600 for minutes. The discount then wrote off quota that nobody was going to sell.

The simulator missed it in all but one of 130,000 seeds, because a refusal is legal during faults, and the final probe
bought 10 lots of a local share of 100. The probe now also buys the whole remainder, which needs every site's quota.
Without the fix, that failed 5 more of 300 seeds than with it.

From rules version 2, the discount and the margin apply only after 8 orders in a row that are at most 100 ms apart.
Resetting the averages after a gap was rejected on paper: parking needs the long-run rate of quiet books.

## Retuning with the reserve

The constants above were tuned without a reserve. With it, `scarce` missed 0.98 local fills and 20 transfers over 60 s.
Seed 100, 60 s:

| Discount, round trips | Push below | Smallest push, orders | Local fills % | Refused % | FOK % | Transfers |
|---|---|---|---|---|---|---|
| 2 (rules version 1) | 70% | 4 | 97.95 | 0.18 | 92.4 | 20.2 |
| 2, refilling a share at 60%, not 40% | 70% | 6 | 97.85 | 0.18 | 92.5 | 19.0 |
| 3 | 60% | 4 | 98.11 | 0.24 | 91.9 | 16.9 |
| 3 | 60% | 2 | 98.25 | 0.24 | 91.9 | 18.0 |
| **2.5 (rules version 2)** | 60% | 2 | 98.16 | 0.21 | 92.2 | 18.5 |

The last row meets both targets with the fewest refusals. On seed 2, which was not used for tuning, it has 98.16% local
fills, 0.22% refused and 18.6 transfers.

## Transfers of a growing book

A ten-minute run of `open` had 2.8 transfers per 1,000 orders of the hot instrument, far more than short runs. Virtual time shows
the same for one instrument at 30,000 orders/s: 0.4 over 20 s, 0.8 over 60 s, 2.3 over 200 s and 3.1 over 600 s. Local fills stay at
100% and refusals at 0.

Dealers post 1.1 times demand, so the book grows without end. Each move of the demand asks for a fixed fraction of it, and a push
names at most 96 postings, so the pushes grow with the book until the rate limit bounds them. Not pushing to a site that already
holds many seconds of demand would remove them. That needs a new rules version to save 0.2% of the events, and was not done.
