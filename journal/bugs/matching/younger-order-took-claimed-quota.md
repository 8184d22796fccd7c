# A younger order took an older one's quota

Independent testers (models) found the first three cases on real processes, with no fault. The fourth came from reading.

| Symptom | Cause | Fix |
|---|---|---|
| A FOK order with limit 101 took what an older one with limit 100 had claimed at its site. One book fills both | A site ordered its own claims by limit, and the peers' by age | All go by age. Only orders that have rested go by limit |
| A resting order with a quota wait of 0 took up to 68% of a posting from a better one | An order that cannot claim matched the shares regardless of claims | It stops before a share that earlier claims need |
| Of two resting blocks, the younger won if it was at the posting's home and the older was far away | Its claim travelled with the posting, and was served before the other existed | A resting order that had to claim fills only after each reachable peer has acknowledged its claim |
| An IOC order took the local share that an older FOK order at its site was waiting with | An order for which nothing was left took the shares rather than expire | It claims behind the earlier orders while they may fail, and then ends |

**What failed.** An order without a claim at first stopped at the first claimed price even in its last attempt, and then expired beside ample shares at the next price. Passing over the claimed part instead
broke two rules of the audit: no fill passes over a share of its site, and no order expires beside one. So the order stops there while it may wait, and its last attempt takes what the site has, as before.

**What remains.** That last attempt can take from an older order with a longer wait, if that one's quota has not arrived by then.

An order that has only waited for allowance now has its first match as a new order, with its own age. `AllowanceWaitScenarioTest` shows that.

**Cost.** A resting order can wait for a peer's acknowledgement, which comes within a shipping tick of the longest round trip. The rest is in [the decision](../../decisions/contended-claims.md).

**Tests.** `ContendedClaimTest` has one for each case, from `youngerOrderWithAWiderLimitLeavesTheClaimedPosting` on; also `CentralBookPropertyTest`.
