# Escrow and bounded counters

## Problem

A fill must be accepted in 5 ms and the sites are 70 ms apart, so a site cannot ask before it sells. Three sites' fills
must still never exceed the posted quantity, and dealers cancel and reduce that quantity all the time.

## What we take, and where we differ

The papers' details below are from memory, checked against their abstracts where we had them.

| Source | We take | We differ |
|---|---|---|
| O'Neil, the escrow method (1986) | Set a quantity aside first, and test the bound against what is set aside | It has one database. Our escrow is split among sites that may not hear each other |
| Barbará and Garcia-Molina, demarcation (1991) | The giver lowers its limit before the taker raises its own. Policy is separate from safety | A lost message wastes slack there. Our transfer is an event in a gapless log, so it is neither lost nor repeated |
| Balegas et al., bounded counters (2015) | Every replica knows every replica's rights, and spends only its own | They merge grow-only totals by maximum, which tolerates any delivery but needs 12 counters for three sites. We already have causal, exactly-once import, so three balances do. They have no way to take rights back or to delete a counter; we need cancel, reduction and close |

## Ending a posting: returned quota or acknowledgements

The first design had each site log its own retirement after a cancel, and send its share home after a reduction. Counting
events other than acknowledgements, that is 4 per cancel or reduction.

We chose to let the acknowledgement do that work. Every site applies all three logs to the same ledger, and a site does
nothing with a posting after it has applied the cancel. Its next `IMPORTED` event, which it logs anyway, proves that it
has stopped and follows all of its fills. One final event then retires every share. That is 2 events, and:

- A cancel need not wait for a cut-off site that holds nothing, so postings made during a partition can be cancelled.
- A reduction is final as soon as the frozen shares cover it, even while the third site is cut off.
- Quota in flight needs no balance and no rule for late arrival.
- Pending requests are in every site's ledger, so a survivor can finish a lost site's.

A sold-out posting is deleted by an event of its home, and not at the frontier, which stalls in a partition. Another
site cannot decide it, because the home may be increasing the quantity concurrently.

## What testing found

`RandomVenueTest` runs three engines under cuts, delays, replayed and split batches, fences, restarts and site loss. Its
first 999 seeds failed 123 times:

| Seeds | Cause | Fix |
|---|---|---|
| 87 | A release named reserve that a fence had taken, before the lazy scan reached the posting | Every move first brings its posting up to date |
| 24 | **A flaw in the design above.** C acknowledges a freeze and is lost. Home A logs `SITE_RETIRED` and then retires part of C's share, while B closes C's log and puts that share in doubt. The two do not commute | A home retires nothing from a site that it knows is being retired |
| 9 | A client sent one id to two sites, and a cancel reported the other posting's total | The site is part of a closed posting's key |
| 3 | A resting order did not ask again after a granter withheld quota | It asks while quota is obtainable |

The always-on checks stopped the engine in the first two. The last fix exposed three ways in which an idle venue never
fell silent, all with minimums: a site parked what an order was gathering, two sites granted each other the same lots,
and a book was not matched again when a posting *shrank* to a size that an order could take in full. After those fixes
seeds 1 to 5,000 passed.

Each condition for a final cancel is needed. With one removed, of 1,000 seeds:

| The cancel does not wait for | Failures |
|---|---|
| A home that holds no quota (it can issue more) | 82 |
| A site that holds no quota but could reclaim a reserve | 14 |

## Targets that a mass cancel overtakes

A mass cancel walked only what was live, so a post with a lower id that was still being retried ran after it and stayed. A single cancel has a
tombstone for that.

| Option | Verdict |
|---|---|
| Raise the account's id floor | Also refuses other instruments' requests, and as `OUTCOME_UNKNOWN` |
| A table of floors by account and instrument | Unbounded, and a new snapshot format |
| **An entry in the request table, which raises the floor when it is evicted** | Chosen, from rules version 3. A request above the account's highest id looks nothing up |

My first version remembered any id. `CommandFuzzTest` then showed that one mass cancel with a wild id barred its account at every site.

The same entry catches a posting that another site accepted before it heard. That site cancels it too, unless it is lost first.
I first let the entry expire after 20 s like any other. The audit on virtual machines then filled a posting that was imported 24 s late, after
its site's power loss. The entry now stays until every site has acknowledged the mass cancel.
