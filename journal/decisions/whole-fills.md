# Whole fills, and the minimum fill quantity

This describes rules version 6. [Claims in a contended book](contended-claims.md) has what version 7 changed.

## Problem

With 5,000,000 offered at 100 and as many at 100.04, a buy of 1,000,000 on an idle cluster filled 499,999 at 100, 499,999 at 100.04, and a
round trip later 2 at 100. An order took whatever its site had, and then asked for the rest by quantity. `open` hid that, because its orders are
2% of a posting. The workload `lists` was written first, and gave the baseline: 2.2 times the central book's fills, and 0.3 basis points.

All figures are from `RebalancingBenchmark` in virtual time, where a round trip is 74 ms. Constants were chosen on seed 100, and the results are seed 2.

## Design

An order that must wait makes only those fills of the central book that its shares already cover, in order, and logs `FILLS_CLAIMED`. The claim names
no site and no posting. Every site matches the book's claims, oldest first, against all holdings, and sends its own part. That step is idempotent, so
each change of the book repeats it. A third site that sees the best posting sold therefore sends the next one unasked.

| Option | Why not |
|---|---|
| A bound of 0 for queued orders | It fixes the price but not the split, and does nothing for an order that two shares cover |
| Requests that name postings | Three simultaneous orders all name the best one, and the losers need a second round trip |
| Claims for every order | [Measured later](#competition-is-observed-not-forecast): 95.9% of `open`'s fills stay local |

| `lists`, 2,000 orders/s, 60 s | Fills per order | Price, basis points | Local fills % | Queued order, p99 ms |
|---|---|---|---|---|
| Rules version 5 (seed 100) | 2.172 | 0.303 | 43.9 | 83 |
| [Size-aware parking](size-aware-parking.md) alone (seed 100) | 1.831 | 0.258 | 70.0 | 83 |
| Claims alone | 1.001 | 0.000 | 23.1 | 79 |
| **Both** | 1.000 | 0.000 | 44.2 | 79 |

**The engine's CPU on `open` rose by about 5%, which misses the aim of no growth.** `CommandLogBenchmark` replayed 6 s, with both builds sharing one CPU of an
overloaded host. Over rounds 2 to 5, four such pairs gave +4.4%, +2.5%, +7.4% and +6.6%. Busy books already skipped the size statistics in those runs. Events grew
by only 0.4%, and transfers from 11 to 19 per 1,000 orders. The cause has not been profiled. One allocation per served claim was removed afterwards, and not measured.

## Which orders wait although local shares cover them

Waiting only when an order must was not enough: 900,000 in the example still got two fills and the worse price. Making every order wait is the bound
of 0, which [leaves 95% of fills local](price-protection.md) on `open`. So a book with large orders waits, and in other books only an order that is large itself.
`open`, seed 100, 12 s:

| A block exceeds | Local fills % | Price, basis points | Fills per order |
|---|---|---|---|
| Rules version 5 | 98.98 | 0.091 | 1.090 |
| A quarter of the mean posting | 98.66 | 0.036 | 1.071 |
| **Half of it** | 98.89 | 0.049 | 1.076 |

A quarter leaves too little margin above 98.5%.

### Regaining the local fills of `open`

On real processes they fell from 98.87% in release 0.6.0 to 98.79%. We suspected the shipping tick of 20 ms, and it is not the cause. With only the events that a node
treats as urgent sent at once, ticks of 4, 12 and 20 ms give 99.00, 98.99 and 98.99% under rules version 5, and 98.87, 98.86 and 98.86% under version 6.

The cause was the rule above. Of 1.5 million orders, 3,400 waited although local shares covered them. 2,200 were ordinary orders in books whose mean order one
block had made large. 700 were blocks in busy books, whose claims failed repeatedly and set the p99. `open`, seed 2, 10 s:

| A block is | Local fills % | Price, basis points | Queued order, p99 ms | Transfers per 1,000 orders |
|---|---|---|---|---|
| Rules version 5 | 99.00 | 0.092 | 165 | 10.6 |
| Any order of a large book, or over half a posting | 98.87 | 0.044 | 235 | 22.2 |
| No order | 99.09 | 0.056 | 165 | 18.0 |
| Only any order of a large book | 98.93 | 0.053 | 164 | 19.2 |
| As at first, but a book is large only if its size class is too | 99.01 | 0.046 | 241 | 21.1 |
| Over a tenth of a posting in a large book, or over half in a quiet one | 99.00 | 0.050 | 169 | 19.0 |
| **As at first in a size class with large orders; otherwise over half a posting in a quiet book** | 99.06 | 0.051 | 176 | 18.7 |
| As at first in such a size class, and otherwise no order | 99.09 | 0.056 | 162 | 18.1 |

The sixth row raises the fills per order of `lists` to 1.028. The last would split a real block wherever small orders have outvoted its size class.

With the next section's rule, 60 s of `open` give 98.93% local fills. Rules version 5 gives 98.90%, and the first rules of version 6 gave 98.79%, as on real processes.

## Competition is observed, not forecast

A busy book's forecast used to forbid claims, and it cannot tell the end of a burst from its middle. So [an uncontended order could be split](../bugs/matching/uncontended-order-differs-from-central-book.md).
Seed 2, 10 s; the first four rows have the earlier definition of a block.

| Rule | `open`: local fills % | `scarce`: local fills, refused % |
|---|---|---|
| The forecast forbids claims | 98.87 | 98.32, 0.23 |
| Every order uses the central match | 95.89 | Not run |
| An order fills locally if it can do so in full, and otherwise claims | 98.82 | 93.87, 0.12 |
| Also, it expires at once if the forecast leaves it no quota | 98.87 | 98.36, 0.23 |
| The same, only above 640 orders/s in the book | 99.02 | 98.10, 0.17 |
| **Above 320** | 99.02 | 98.30, 0.19 |
| Above 160 | 99.03 | 98.43, 0.21 |

In the second row, 41,000 orders of deep books were suspended for their long central match. The third shows that the discount is needed: 70,000 orders queued for
quota that was gone. So a new order either ends at once or takes no part of a posting. It gives up its claim only after another order has arrived in a *hot* book.
Only such a book refuses an order on the forecast alone, and that can still hit a lone order within 100 ms of a burst. A limit of 160 would extend this to bursts of 17 orders.

A first test for a hot book was a decayed count above 64, which gave 99.06% on `open`. That count falls towards 64 and never below it, so a book would have stayed hot for good.
A rate had a smaller fault of that kind, because a count above 128 resets the forecast's elapsed time. A pause of 100 ms now cuts the count to 64, which changed no figure of `open`.

## Contended blocks

`blocks`, seed 100, 60 s. Each row includes the rows above it.

| Change | Local fills % | Refused % | Queued order, p99 ms |
|---|---|---|---|
| Rules version 5 | 27.6 | 2.10 | 247 |
| Claims | 16.5 | 1.31 | 161 |
| The best posting whole at one site, the others parked | 29.4 | 1.30 | 161 |
| An order that yields to older claims ends, and does not ask by quantity | 29.4 | 1.30 | 115 |

**The goal of one round trip plus 10 ms is missed at p99, and met by 95% of queued orders.** The rest are contended orders that learn after half a round trip
which reserve they need. Using a reserve takes a round trip from that moment, and one that a site has released to itself cannot be redirected. Keeping
whole books at one site gave 95 ms, but left 1% reclaimable.

**The goal of 1% refusals is missed, and is below what this measure can show.** We expected faults in gathering, and classified the books that fill less. Nearly
all begin with another winner among simultaneous orders, or another time priority between two postings.
The central book takes simultaneous requests in the order of their generation, which
no site can know. Against itself, it refuses 0.75% when simultaneous orders are shuffled, and 1.27% when the simultaneous postings of
different sites are too. On seed 2 that is 0.70% and 1.08%, and we score 1.20%.

### A second round of attempts

None was kept. `blocks`, seed 100, 60 s; each row is one change to the default. A *late* order is a queued one that takes over 84 ms.

| Change | Local fills % | Refused % | Late % | p99 ms | Reclaimable % |
|---|---|---|---|---|---|
| None | 29.3 | 1.31 | 4.9 | 115 | 22 |
| The largest claim wins, not the oldest | 29.4 | 1.31 | 5.6 | 117 | 22 |
| An order that yields repeats its claim until its wait ends | 29.3 | 1.30 | 10.1 | 157 | 22 |
| No posting is kept whole, so that fewer orders win by being local | 7.1 | 1.40 | 7.8 | 113 | 19 |
| A claim also releases its site's reserve of the next postings | 29.3 | 1.31 | 3.4 | 112 | 22 |
| The best posting's holder gets the other postings too, and parks them | 30.6 | 1.31 | 2.4 | 113 | 21 |
| The same, and a new posting goes to that holder | 30.8 | 1.32 | 2.4 | 113 | 21 |
| The same, with the others wholly parked | 29.3 | 1.32 | 2.8 | 113 | 25 |
| The same, with nothing parked | 35.5 | 1.32 | 1.3 | 112 | 1 |

The seventh row was the closest to being kept. It halves the late orders, but leaves the p99, adds 8% to the transfers, and in a cut reclaims 23% instead of 25%.
Its late orders are of two kinds. Nearly half come in the first 10 s, mostly before the shard has learnt that its books trade blocks. In the traces of the others, a site had
mostly released its reserve to its own order, and half a round trip later an older claim needed it. Forwarding a release that is still undecided would need a new kind of
ledger move, with its own proof.

Changing the workload instead shows what the refusals are:

| `blocks` with | Refused % | Late % | p99 ms |
|---|---|---|---|
| Equal clocks at all sites | 1.31 | 5.0 | 116 |
| No two postings at one price | 0.82 | 4.9 | 115 |
| No simultaneous orders | 0.53 | 0.2 | 78 |
| Neither | 0.04 | 0.3 | 78 |

So all but 0.04 points are ties that the central book breaks by the order of generation. Both goals hold for orders that do not compete.

## The minimum fill quantity

A site cannot see the other sites' concurrent fills, so checking a posting's remainder is not enough: two sites could each leave the other's share as the
remainder. The invariant is local instead. Every share, reserve and move is 0 or at least the minimum, so every sum is too, and no
partition, reclaim or retirement needs a rule of its own. As with [lots](instrument-rules.md), the posting's site logs the value first, as `MIN_FILL_SET`.

A reduction is the hard case: shares of 1, 1 and 1 cannot shrink to a total of 1.5.

| Option | Why not |
|---|---|
| Retire the frozen shares, and issue their sum to the home | If the home sells it and is lost with that event, the survivors sell their shares again |
| The home gives its share to a frozen peer | The home may have none |
| **The peers transfer their frozen quota to the home, which retires only its own** | Chosen. It needs no new event |

At first a reduction that left too little ended the posting, with a total below the requested one. The simulator showed that the client library, also
that of 0.6.0, takes such a report for the answer to another process's request. It is now rejected. A small increase at a home without a share is rejected too:
freezing for it would need another rule for a lost home, which may already have sold the increase.

## Checks

`CentralBookPropertyTest` compares each uncontended order that does not fill at once with a sorted list, and asserts that the comparison fails without claims. A third of the
simulator's seeds set a minimum fill quantity. Three planted bugs break it for moves, fills and amends.
