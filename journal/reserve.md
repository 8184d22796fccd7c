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
