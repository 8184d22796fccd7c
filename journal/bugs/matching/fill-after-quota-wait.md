# A queued order filled long after its quota wait

An independent tester (a model) saw orders with a wait of 250 ms fill up to 46 s later, after a site's restart, pause or clock fault.

**Cause.** A waiting order matched first, and looked at its expiry only if a remainder was left. The expiry was in shard time, which
stands still between two leaders.

**Fix.** From rules version 5, the deadline is in *elapsed time* and is checked before the match. Each entry carries the bounds of reference
time. At a leadership's first stamped entry, the engine adds the largest gap that those bounds allow, or a day if reference time went back.

Rejected: comparing wall times, because two leaders' clocks can be 1 s apart, four times the default wait; and advancing shard time
itself, because an outage would then evict the remembered requests just when clients resend them.

The last attempt, which takes the local prices, is due at the deadline, and no timer is exact. It may therefore be 100 ms late.

**Tests.** `DeadlineScenarioTest.queuedOrderExpiresDuringAnOutageAlthoughItsQuotaArrives`; `DeadlineChecker`, with the planted bug
`fill-after-quota-wait`; the audit's `FILL_WITHIN_QUOTA_WAIT`.

**Cost.** The entry header grows by 25 bytes. A leader change can shorten a wait by twice the uncertainty of reference time. An order
whose shard stalls for 100 ms past its deadline expires instead of filling.
