# Cancels of live targets were refused

**Found by** an independent tester (a model), for the library's limit: after 300 mass cancels of different instruments, a failover made the
library repeat them all, and it refused the application's only cancel as `OVERLOADED`. The others were documented limits.

| Refusal | Now |
|---|---|
| The library, beyond twice `maxPendingRequests` | Its own repeats no longer count, and a low setting no longer lowers the limit for cancels |
| A cancel outside a leader route | The gateway accepts it, and answers `CANCEL_PENDING` once it is committed. The library opens a second session until the final report |
| A mass cancel or a withdrawal, beyond the allowance at a nearly full disk or the limit of deferred cancels | Accepted if this site can fill something in its scope. `LiveScopes` bounds the scans and the exemptions |

A mass cancel of all instruments that one shard refused for its disk or memory was answered with that shard's reason, although the others had run it. It now gets `OUTCOME_UNKNOWN`.
It cannot be accepted: the refusing shard must cover postings that it has yet to import, and that takes a log entry for each of an unbounded number of mass cancels.

These remain, because a node with bounded memory cannot avoid them:

| Refusal | Why |
|---|---|
| About 140,000 unanswered requests of one account at a gateway loop, or 131,072 in the library | Only the leader knows whether a target is live. The gateway could stop reading instead, which delays the cancel as long as a retry does. I first removed the library's limit, but it is what bounds a FIX session's memory. Mass cancels now have 1,024 more, so a session at the limit can still end all that it has |
| Beyond an allowance, a cancel whose target this site cannot fill | The target may be live at another site, but so may any id, so there would be no bound. The first cancel by id of an order that is known to wait elsewhere is exempt, unless the shard has deferred cancels. So is a mass cancel of such orders, at the price of a scan of all of them, unless an earlier one covers all imports of their site. An order that has not been imported leaves no trace here, so its mass cancel cannot be told from the next of an endless series. The library retries, and after 3 s sends a copy to another site |
| A mass cancel whose id lies between two of the account's that are older than the shard's last 32,768 | A set of bounded size cannot tell it from a repeat. I tried running it, and a repeat then ended newer postings (`WithdrawalTest.repeatAfterAnEvictionSparesLaterPostings`). Rising ids never meet this |

**Tests.** `CancelAdmissionTest`, `CancelRefusalTest` and `MemoryGuardTest.firstDeferredMassCancelOfALiveTargetExceedsTheLimit`.

**Cost.** A cancel outside a route waits for a logon.
