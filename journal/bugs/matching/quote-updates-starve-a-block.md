# Rapid quote updates starve a waiting block

**Open.** Found by a tester (a model) that tried to break the fixes for contended claims. Release 0.7.0 shows it too, and no fault is needed.

**Symptom.** 100M are offered at 100.03. A dealer posts 100,000 at 100 every 30 ms, or reduces one such posting as often. A FOK order for 60M with a quota wait of 2 s fills nothing until that
wait ends, although the quota has reached its site. An IOC order that is 1 s younger, and may not wait, takes the 60M there, and the FOK order expires as `SOLD_OUT`.

| Updates | FOK orders that expired, on real processes |
|---|---|
| New postings every 30 ms | 6 of 6 (0.7.0: 4 of 6) |
| Reductions every 30 ms | 6 of 6 (0.7.0: 6 of 6) |
| New postings every 60 ms | 0 of 6 |
| Every 30 ms, without the younger order | 0 of 6, but each fills only after 2 s |
| None | 0 of 6; each fills after 83 to 170 ms |

**Cause, by reading.** Each attempt matches again, also against postings that are younger than the order. One of them always lacks local quota, so `BlockMatcher.countCoveredFills` stops there, and
nothing is logged below the order's minimum. `OrderExecutor` likewise awaits reductions that began after the order arrived. `CentralMatch.awaitsReduction` has no bound either.

**Options, none tried.** Await only the postings and reductions that precede the order's arrival, or pass over later ones after one round trip.

**Test.** `ContendedClaimTest.blockFillsAfterOneRoundTripAmidRapidPostings` is expected to fail. Its first version passed, because the block's price was a whole point worse, with a price protection of 10,000 bps, and
the updates began only after the order. The reductions have no test.
