# Where may a resend start?

A [resend at another site traded twice](../bugs/clients/resend-at-another-site.md). Take a site b that has no record of a request. Either the first copy went to b and was lost, or it went to a,
where it has run behind a partition or waits in a paused node's socket. Site b sees the same in all three cases, so it may start the request only if something else names the first site.

| Option | Result |
|---|---|
| Search this site's history for the request first | Misses a partitioned site's fill, and costs 2 s per million events of the account |
| The same, once the stable frontier has passed the resend | Misses a copy that is still in transit to the other site |
| Put the site into the low bits of each generated id | An application's own clock ids and stored ids look the same, and would name a wrong site two times in three |
| Send an expired copy to each other site, which logs a rejection there | Exact, but every session of the account gets two `REJECTED` reports for a request that then fills |
| Resolve it, and start it under a new id if it never ran | A second crash repeats that, under a third id |
| **Start it only at a site that is known to be the first, and otherwise resolve it** | Chosen. It is exact in all three cases |

The site is known if the application states it, if this session sent the first copy, or if the cluster has one site. A site that has logged the id only repeats its answer, so it needs no such proof.

The first fix covered only the JSON session, because the Java manual said "at the same site". A tester then traded twice with `resend` after a move. A site in the resume token would have spared Java programs
the new argument, but a program can move, send and die before it stores its next token.

The manual then said to store `getLogon().getSite()`. A second tester sent an order between a move and its logon, stored the old site, and traded twice. Any read of the site can race with a move, so `submit(request, site)`
binds the first copy to the stored site. Rejecting every request during a move would break programs that never resend, and would leave that race.

Refusing the other resends with `OUTCOME_UNKNOWN` would be as safe, but a program that only ever resends would never get an answer.
