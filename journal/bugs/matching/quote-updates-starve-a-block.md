# Rapid quote updates starved a waiting block

**Found by** an independent tester (a model) that tried to break the fixes for contended claims. Release 0.7.0 shows it too, and no fault is needed.

**Symptom.** 100M are offered at 100.03. A dealer posts 100,000 at 100 every 30 ms, or reduces one such posting as often. A FOK order for 60M with a quota wait of 2 s fills nothing until that
wait ends, although the quota has reached its site. An IOC order that is 1 s younger, and may not wait, takes the 60M there, and the FOK order expires as `SOLD_OUT`.

| Updates | FOK orders that expired, on real processes |
|---|---|
| New postings every 30 ms | 6 of 6 (0.7.0: 4 of 6) |
| Reductions every 30 ms | 6 of 6 (0.7.0: 6 of 6) |
| New postings every 60 ms | 0 of 6 |
| Every 30 ms, without the younger order | 0 of 6, but each fills only after 2 s |
| None | 0 of 6; each fills after 83 to 170 ms |

**Cause.** Each attempt matched again, also against postings that were younger than the order. One of them always lacked local quota, so `BlockMatcher.countCoveredFills` stopped there, and
nothing was logged below the order's minimum. `OrderExecutor` likewise awaited reductions that began after the order. Replacements and price changes had the same effect.

`CentralMatch.awaitsReduction` also made every younger order wait behind an all-or-none order that took nothing, while any posting was frozen. A firm that a dealer blocks claims during every reduction, so its
unfillable order did that for its whole wait.

**Fix.** From rules version 7, the first claim that a change of the book makes an order repeat sets the order's `maxChangeTimestamp`. Of a posting that was posted, repriced, increased or frozen after that, the order takes only
its site's share. The new event `EARLIER_FILLS_CLAIMED` tells the other sites, so that they supply the same fills. An order to which the earlier postings offer nothing more awaits all changes again.
Younger orders wait for a reduction only if it could let the older order reach its minimum. [The decision](../../decisions/contended-claims.md#changes-during-the-wait) has the options.

On real processes the FOK order now fills after 137 to 149 ms amid new postings, and after 177 to 180 ms amid reductions, in 6 of 6 cases each.

**What remains.** Every order still waits for later quotes that are better by more than its bound. Price protection promises that, and this fix [at first broke it](all-or-none-order-traded-through-updated-quote.md).
An order that its site can fill at once can take the quota during that wait, or during the added round trips.

**Test.** `RapidQuotesTest`: six kinds of update from two homes, and rival blocks amid random updates. Of its first 30 cases, 17 failed without the fix. The first test of this bug passed, because the block's price was a whole
point worse, with a price protection of 10,000 bps, and the updates began only after the order.

**Cost.** One new internal event type, and 16 bytes for each waiting order. A new order's path has no further table access. `lists`, `blocks` and `open` give the same figures as before.
