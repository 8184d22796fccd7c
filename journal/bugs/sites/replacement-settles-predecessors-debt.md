# A firm exceeded its daily value limit after a site's replacement

Simulator seed 41005955 at 3e6963fe found it: a firm filled 4.1 trillion against a limit of 4.

**Cause.** A [lowered limit](../../decisions/daily-value-limit.md#lowering-a-limit) can leave a site in debt, and the others withhold the highest possible debt until that site reports that it has
none. A replacement has no share on its first day and so no debt. It reported that under its site's name, and the survivors released what they withheld for the lost site. The
replacement did not withhold for its predecessor either. The Spin model had the same rule, but none of its runs combined a reduction with a site loss.

**Fix.** A pool without a share settles nothing, and withholds for its own site as for a peer. Each message between pools says what the sender knows the recipient's site to have
settled. Without that, a replacement would withhold half of every reduction that the firm's limit has ever had.

**Cost.** Half of each reduction that the lost site had not settled stays withheld until the replacement has a share of its own. It already did while the site was not replaced.

**Tests.** `DailyLimitScenarioTest.replacementDoesNotSettleTheDebtOfItsPredecessor` filled 601 of 600 before the fix, at a survivor and at the replacement. The model now has that run,
and the former rule as the broken variant `REPLACEMENT_SETTLES`.
