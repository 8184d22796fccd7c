# An all-or-none order traded through a quote that was being updated

**Found by** an independent tester (a model). It is a regression of the fix for [starved blocks](quote-updates-starve-a-block.md), and was in no release. No fault is needed.

**Symptom.** At least 70M are offered at 100 at all times, and 100M at 105. A dealer replaces or resizes the better quote every 30 to 200 ms. A FOK order for 60M with a bound of 5 basis points and a quota wait of 2 s
bought up to 58M at 105, after 130 to 240 ms. That happened to 15 and 7 of 180 orders in two runs on real processes, and to none on 0.7.0.

**Cause.** After its repeated claim an order takes only its site's share of a posting that changes later. `CentralMatch.removeFillsAbove` removed the fills beyond the bound of such a posting, but kept those that the
order's minimum needed. That was meant for 100,000 beside 60M, and passed over 100M just as well. The tests asserted only the filled quantity.

**Fix.** The exception is deleted, also from the manual. If the fills within the bound are below the minimum, the order has none, and awaits all changes again.
[The decision](../../decisions/contended-claims.md#changes-during-the-wait) has the options. On real processes none of 180 FOK orders now buys at 105. The starved block is 3 basis points from the updated quotes, so it
still fills, after 147 to 194 ms.

**A second cause.** With only that fix, a FOK order beside a quote that is replaced every 30 ms waited until the updates stopped, for 700 ms, where 0.7.0 fills it after 85 ms. At the end of its wait it could have bought
at 105. `ClaimSupplier` split what a claim lacks between both peers, and the part of the one that is not the posting's home arrived after the posting's cancel. The home now gives first, if the posting changed after a claim
with a minimum. Every site has both timestamps, so their plans agree. The order fills after 76 to 87 ms.

**Open.** A block whose other fills are beyond its bound waits for as long as the better quotes change, as in 0.7.0. A younger order that may not wait can take its quota meanwhile, and the block then expires.
`RapidQuotesTest.allOrNoneBlockBeyondItsBoundKeepsItsQuotaFromAYoungerOrder` is expected to fail. A larger bound avoids it.

**Test.** `RapidQuotesTest.blockWithAMinimumAwaitsAReplacedPostingThatIsBetterByOverItsBound` and `allOrNoneBlockTakesAllBetterQuotesBeforeAPriceBeyondItsBound`; 6 of their 14 cases fail without the fix.
`allOrNoneBlockFillsFromAReplacedPostingThatTwoSharesCover` fails without the second fix. In 1,000 seeds of `rivalBlocksFillAmidRandomUpdates`, 28 cases beyond the bound filled over four round trips after
the last update, and all within six. The test allows eight.
The tests that demand a fill amid updates now do so only within the bound, and those of a single FOK order assert its prices.

**Cost.** That wait, and a home can give away its whole share of such a posting. No format changes.
