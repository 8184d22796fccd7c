# Claims in a contended book

## Problem

[Claims](whole-fills.md) were compared with a central book one order at a time. Beside other orders they failed in many ways, all without a fault: see
[the bugs](#the-bugs). Release 0.6.0 filled 23 of 24 blocks amid small orders at the best price, and 0.7.0 filled 8.

The property came first. `ContendedBookRun` draws one to four rival blocks, small orders at any sites, a minimum fill quantity, resting blocks, a reduction and unequal links. It requires that:

- each order gets, up to every price, what one book gives it from its own fills and all that remains at the end;
- a fill after a wait takes nothing that older waiting orders need, as far as its site knows;
- an order expires only if the older ones leave it nothing, and one that waits has one fill per posting, before its wait ends;
- no order passes over a share of its site, or expires beside one; and
- no link has more than two transfers in one slot of the rate limit. The second is a deferred one beside a push.

Under rules version 6, 17 of the first 90 seeds fail, and seed 97 logs transfers of one minimum fill quantity until the test's heap is full. Under version 7, 6,000 seeds pass.

**A wrong property.** At first it added younger orders' fills to what remained, and demanded all of that. A younger order may rightly take a surplus that a later immediate fill then removes from the
older one. So priority is checked at each fill, against what the site knew.

## Design

Most had one of four causes.

| Cause | Rules version 7 |
|---|---|
| Sites moved exactly what was missing, claim by claim, and "the larger holder sends" flips when views differ | `ClaimSupplier` plans each posting once for all claims. A short site gets a margin, the donors end with equal surpluses, which is continuous in their holdings, and a site keeps what its earlier claims need. All parts go in one transfer per slot |
| Three orders of priority: by age between sites, by limit at one site, and none for an order without a claim | One `ClaimQueue`, by age. Orders that have rested at one site go by limit, and the better one takes the other's timestamp, so that every site can sort by timestamp. An order without a claim leaves the claimed shares |
| A timer meant both "asks" and "is unable to fill" | Only an order with an outstanding request competes. A change of the book ends a backoff |
| A frozen posting was in no sum | `FrozenPostings` indexes them. An order matches only up to such a price, and then claims or waits |

An order that its share covers still fills at once and yields to nobody. Its path gained one lookup in a map that is empty unless a reduction is pending.

## Options

All figures are from virtual time, with seed 2 for `RebalancingBenchmark`.

### The margin

| Margin | `lists`: transfers per 1,000 orders | Failures of the first property in 1,000 seeds |
|---|---|---|
| None (version 6) | 3,050 | Not run to the end |
| An eighth of what all claims leave | 3,259 | Not run |
| A third of it | 2,673 | 29 |
| **Also at least a sixteenth of what only later claims take** | 2,673 | 4, together with claims during a reduction |

A third is what parking would have moved two seconds later anyway. Without the sixteenth, a younger claim for all the rest removes the older one's margin, and its peers then send
1,000 at a time behind each small order. Making small orders yield to a claim would need no margin, but would queue orders that their share covers.

### Large orders in a busy book

400 orders of 1 to 5 million at 100 a second, against 28 postings of 5 million. Each cell is transfers, queued orders, and orders that waited over 240 ms.

| Rule | Prices 1 basis point apart | 10 apart |
|---|---|---|
| Version 6 | 2,548, 238, 130 | 2,867, 286, 197 |
| No claims, as in 0.6.0 | 2, 0, 0 | 31, 26, 0 |
| The rate limit, and an order takes the shares within its bound if the peers are forecast to ask for as much | 9, 4, 0 | 694, 238, 208 |
| **The rate limit, and orders gather once four large claims are outstanding** | 15, 7, 0 | 28, 21, 0 |

**Claims cannot be made right there.** Each order waits for the earlier ones, while their postings are sold and replaced, so a queue forms that never drains. Such a book gathers as 0.6.0 did.
The forecast alone is no signal for that: one block inflates a book's mean order, and the next block then passed over a better price. Counting the claims of small orders too made
one block amid small orders look congested, and failed 14 of 6,000 seeds.

What holds in a congested book, for an order whose quantity the other sites' orders are expected to ask for:

| Promise | There |
|---|---|
| A block waits although local shares cover it | No. It fills at once within its bound |
| One fill per posting, at the best prices | Only until the next order arrives. It then gathers, and its prices are the best within its bound |
| Price protection, and leaving what earlier waiting orders need | Yes, unless the book is also hot, which ends the second |

Each such order prolongs the congestion by a second, whether or not claims are still outstanding. So a steady stream of large orders gathers until it pauses.

### Changes during the wait

A dealer who updates a better price every 30 ms [starved a block](../bugs/matching/quote-updates-starve-a-block.md). Only the last two options were built.

| Option | Why not |
|---|---|
| Await only what precedes the order | One replacement of the best posting during the round trip would send the order to a worse price. Quotes are replaced that way all the time |
| Await what precedes the latest claim | On a host whose commits take longer than the retry's margin, each claim would move the limit before its quota arrives |
| Decide at the order's site alone, without a new event | The other sites would go on supplying the latest postings. Beside a large one that is always replaced, they would never send the posting that the order needs |
| Pass over later changes at any price | It breaks price protection, and the simulator's rule for it, for orders that can take each better price as it arrives |
| Pass over them beyond the bound if they are small beside the order | It needs an arbitrary ratio, and an exception to price protection |
| Pass over them within the bound, and at any price until the order has its minimum | Chosen at first. A FOK order then [traded through the whole best quote](../bugs/matching/all-or-none-order-traded-through-updated-quote.md) |
| **The first claim that a change makes the order repeat sets the limit. It applies only within the bound** | Chosen. A FOK order for 60M can still expire for the sake of 100,000 at a price that is better by over its bound |

643 FOK orders of 2 to 7 million at 30 a second, while a better posting is added and reduced every 30 ms. Each cell is the orders that waited for their whole 250 ms, and those that expired.
The last column was measured with the option chosen at first. Its rows for 10 basis points are beyond the bound, and so no longer apply.

| Prices apart, minimum fill quantity | Version 6, which trades through reductions | Version 7 without the limit | With it, and [rounded margins](../bugs/matching/claim-margins-left-odd-remainders.md) |
|---|---|---|---|
| 1 basis point, none | 25, 0 | 122, 0 | 50, 0 |
| 1, 1,000,000 | 4, 1 | 90, 5 | 36, 1 |
| 10, none | 124, 0 | 458, 0 | 349, 0 |
| 10, 1,000,000 | 44, 1 | 346, 10 | 157, 0 |

Many still wait that long. A reduction and the transfer after it take two round trips, and an order awaits those that start up to its second claim. Three other shapes of this load, with reductions that the home's share
mostly covered, showed no difference between the versions' waits.

### A resting order at a distant site

| Option | Why not |
|---|---|
| Resting orders keep claims at the peers | A book holds a bounded number of claims, and orders that can never fill would occupy them |
| An order waits for the longest round trip after its rest ends | A busy host can delay the older claim for longer |
| **It waits until each reachable peer has acknowledged its claim** | Chosen. A peer logs its own claims in the entry that imports the change |

## Cost

Each cell is version 6, then version 7. `lists` and `blocks` ran 60 s at 2,000 orders/s, and the others 10 s at 150,000.

| Workload | Local fills % | Refused % | Fills per order | Queued order, p99 ms | Transfers per 1,000 orders |
|---|---|---|---|---|---|
| `lists` | 44.20, 44.18 | 0.00, 0.00 | 1.000, 1.001 | 79, 79 | 3,050, 2,673 |
| `blocks` | 29.38, 29.38 | 1.20, 1.19 | 1.001, 1.001 | 115, **157** | 2,249, 2,456 |
| `open` | 99.02, 99.06 | 0.06, 0.05 | 1.075, 1.077 | 189, 157 | 19.1, 19.9 |
| `scarce` | 98.31, 98.31 | 0.19, 0.17 | 1.076, 1.078 | 205, 157 | 23.9, 24.5 |

**The engine's CPU on `open` may have risen by a few percent.** `CommandLogBenchmark` replayed 4 s on an overloaded host. With both builds sharing one CPU, the third round took 3%, 11% and 8% longer in three pairs.
In one pair of 22 rounds on two CPUs, the medians were 1,621 and 1,566 ns a request, and rounds varied by a factor of two. There, new orders took 6.8% and 7.8% of the samples. Counting outgoing releases took 0.7%,
and was then trimmed without a new measurement.

The p99 of `blocks` rose by half a round trip or more. Two changes can cause that, and they were not measured separately: a second transfer in one slot is deferred, and an order that yields
repeats its claim while the earlier ones may still fail.

The only new event is `EARLIER_FILLS_CLAIMED`. A peer under version 6 sends what is still missing after a version 7 peer's part, so a mixed venue can need one more half round trip. That is by reading.

## The bugs

- [Small orders starved a block](../bugs/matching/small-orders-starved-a-block.md)
- [Rival claims livelocked under a minimum fill quantity](../bugs/matching/rival-claims-livelocked.md)
- [A younger order took an older one's quota](../bugs/matching/younger-order-took-claimed-quota.md)
- [A resting order ignored a new posting](../bugs/matching/resting-order-ignored-new-posting.md)
- [Unfillable remainders turned off whole fills](../bugs/matching/remainders-disabled-whole-fills.md)
- [An all-or-none order missed its own site's quota](../bugs/matching/all-or-none-order-missed-local-quota.md)
- [Claims caused a transfer storm](../bugs/matching/claims-caused-transfer-storm.md)
- [Rapid quote updates starved a block](../bugs/matching/quote-updates-starve-a-block.md)
- [An all-or-none order traded through an updated quote](../bugs/matching/all-or-none-order-traded-through-updated-quote.md)
- [Margins left odd remainders](../bugs/matching/claim-margins-left-odd-remainders.md)
- [An order traded through a pending reduction](../bugs/matching/order-traded-through-reduction.md)
