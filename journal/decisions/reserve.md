# The reserve and the fence

## Problem

A site that is cut off for ten minutes strands its quota. A lease does not help: its expiry says that the site has
stopped selling, not how much it sold.

## Options

| Option | Why not |
|---|---|
| Take the share after a timeout | Oversells |
| Cap each site's unconfirmed fills, and take over the rest | Every site would pay for the cap on the hot instrument, where a round trip is about 3,000 orders |
| **Park idle quota in a reserve that any two sites control** | Chosen. Only an order that outruns the share waits, for one round trip |

The custodian needs one peer to spend its reserve, and reclaiming it takes both peers, so the two cannot both succeed.
`Reserves` states the rule. `park_percent` 0 turns parking off.

## Simplifications

- **No fence index.** The first design put an index in each vote and took the larger. With causal import, whoever has
  both votes has every acknowledgement before them, so the moves that are still undecided are exactly the void ones. A
  retired site's cut-off needs no index for the same reason.
- **A park takes effect when it is chosen, like a release.** At first it took effect at once, so a void park had to move
  into the next epoch's reserve, and a posting needed a reserve per epoch. Now a void move changes nothing; the custodian
  only locks the quantity while it waits.
- **A fence is lazy.** It appends one transition. A posting catches up when it is next used, and a scan visits the rest a
  few rows per entry. Forgetting to catch up in one path was the most frequent bug in [the first test run](escrow.md).

One tempting simplification is wrong: letting a voter spend as soon as it has both votes. It could sell reclaimed quota
and be lost with its own vote, and the survivors would then give the same quota back to the custodian. So a fence waits
until each voter has acknowledged the other's vote.

While one site is retired no fence is possible, and moves take effect at once. A second site cannot be retired until the
first is replaced: a sole survivor cannot in general know what the other two did with any reserve.

## Evidence

Failures in 1,000 seeds of `RandomVenueTest`, with one rule broken at a time:

| Variant | Failures |
|---|---|
| As built | 0 |
| A move takes effect before it is chosen | 593 |
| One vote fences | 571 |
| A voter's acknowledgement still chooses | 415 |
| Votes count before they are acknowledged | 44 |

## How much to park

`RebalancingBenchmark parking`, seed 1, 20 s at 150,000 orders/s. Cells are `open` / `scarce`. Reclaimable is the part of
one site's quota that is in its reserve when the load ends. Events are parks and releases per 1,000 orders, which cause
about 2,250 events without a reserve. Price is cents per lot against the central book; a level is 1 cent.

| `park_percent` | Reclaimable % | Local fills % | Events | Price |
|---|---|---|---|---|
| 0 | 0 | 99.35 / 98.82 | 0 | 0.046 / 0.055 |
| 30 | 38 / 37 | 99.26 / 98.66 | 35 / 38 | 0.058 / 0.069 |
| 50 | 51 / 51 | 99.17 / 98.55 | 58 / 64 | 0.067 / 0.080 |
| **70** | 66 / 67 | 98.92 / 98.27 | 91 / 99 | 0.084 / 0.100 |
| 75 | 70 / 71 | 98.79 / 98.12 | 102 / 112 | 0.090 / 0.107 |
| 80 | 74 / 75 | 98.61 / 97.90 | 116 / 127 | 0.098 / 0.117 |
| 90 | 82 / 83 | 97.73 / 96.85 | 157 / 172 | 0.119 / 0.143 |

70 is the smallest value tried that keeps 65% reclaimable, and it costs about half a point of local fills and 8% more
events. Refusals hardly change. A block market pays more: local fills on `blocks` fall from 25% to 2%, because almost
every block exceeds what is left in the share. [Such books](block-books.md) are now parked less.

The first parking rule kept the best-priced 30% of a book. We replaced it, without measuring it, by an equal quantity of
every posting: there is one reprice per three orders, so the best price would often have been wholly parked.

## Matching ahead of the scan

A fence or a retirement divides a reserve lazily: each posting catches up at its next event, or when a scan reaches it. The matcher read the share first, so an
order took the old share, thereby triggered the division, and went on to a worse price. One simulator seed in 3,000 found it. The matcher and price protection
now bring each posting that they visit up to date. An order without price protection could still miss a posting of which its site held nothing, until [a later fix](../bugs/matching/order-misses-reclaimed-quota.md).
