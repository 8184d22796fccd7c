# Postings filled after their suspension timeout

Independent testers (models) found five ways.

| Trigger | How it showed | Cause |
|---|---|---|
| A site restarts | 115 fills at a price that had been changed 8 s before | The restored state called the home reachable |
| A leader changes | A timeout of 20 s acted after 34 s | Shard time lost the idle time before the change |
| A clock is corrected | The first order filled, 16 s after the cut | The scan ran after the entry's orders |
| A timeout of 200 ms | Fills for 1 s | Only the unreachable mark, set after 1 s, started the scan |
| A congested link | Fills for 20 s after a cancel, and `status` had no problem | A heartbeat counted from its arrival, however old |

**Fix.** Each entry carries the leader's silence for both peers. From rules version 5, the engine keeps the last contact in
[elapsed time](fill-after-quota-wait.md), and a match suspends an overdue posting instead of filling it. A heartbeat is dated by its echo, and counts only once the events
that it announces are imported. It also tells the age of the sender's contact with the third site, so a relayed contact has a true age.
`status` reports a round trip of over 1 s.

Rejected: dating the link's own contact by the echo, because a round trip near 1 s would then count as a cut and start a fence; and dating
every heartbeat from its sending, because a timeout below 170 ms would then keep remote shares suspended on a healthy link. The first 100 ms of
a direct round trip are not counted.

The first test of the congested link passed without the fix: a placement round moved the leaders during it, and the new leader saw a cut.

**Tests.** `DeadlineScenarioTest` has each trigger; `DeadlineChecker`, with the planted bug `fill-after-suspension-timeout`; the audit's
`FILL_WITHIN_SUSPENSION_TIMEOUT`.

**Cost.** A heartbeat grows by 8 bytes. A posting is also suspended while imports lag by its timeout, and a short timeout acts during a
failover. While a posting is suspended although its home is reachable, its shard is scanned three times a second.
