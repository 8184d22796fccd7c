# Checks of the fixes in 0.7.1

All ran on one 32-core host that other work kept at a load of 50 to 100. Every tester and reviewer was a model.

| Check | Commit | Result |
|---|---|---|
| 133 reproducers of the bugs of earlier releases, on real processes | c6e911ec | All pass |
| 66 reproducers of the losses and wrong answers of 0.7.0 | 2b34cf26 | All pass |
| 850 simulator seeds in five runs | Several; the last 300 on 2b34cf26 | One failed, and its bug is fixed |
| The audit of an upgrade from 0.7.0 under faults, with its client, for 300 s | f0cc8692 | No violation, and every node reached rules version 7. The verdict is a failure, because three rules made no check |
| Three testers: the clients' record, clocks and disks, the wire protocol and the Java client | 2cbc62ae and early fixes | 3, 5 and 12 finds |
| Five testers that tried to break the fixes: history, backups, the engine and limits, FIX and clients, claims | The first version of each fix | 4, 3, 6, 6 and 1 finds. The last had only 12 minutes |
| [A review of each changed checker](stricter-checkers-of-0-7-1.md) | 21a5bc13 | Five were weaker, and are restored |
| [A review of `ContendedBookRun`](review-of-the-contended-property.md) | After 8b432b2c | It lacked three rules, and has them now |

The finds that are not fixed are [known issues](../../docs/concepts/known-issues.md).

## What the fixes cost at the peak

`mulberry bench --workload open --rate 150000 --duration 60s --seed 11`, alternately, on an otherwise idle 32-core host, with fsync and TLS. No run had a violation.

| Commit | Fill p50, ms | Fill p99, ms | Node CPU per request, µs | Steal, cores | Refused as overloaded |
|---|---|---|---|---|---|
| 2cbc62ae (0.7.0) | 4.3 | 24.1 | 90.8 | 0.15 | 0 |
| 2b34cf26, **invalid** | 124.9 | 694.3 | 71.5 | 11.18 | 845,788 |
| 2cbc62ae | 3.1 | 22.2 | 83.0 | 0.01 | 0 |
| 2b34cf26 | 3.8 | 14.6 | 89.0 | 0.01 | 0 |
| 2cbc62ae | 4.6 | 28.3 | 89.9 | 0.40 | 0 |
| 2b34cf26 | 4.0 | 23.0 | 91.7 | 0.03 | 0 |

The valid runs show no cost in latency. Their mean CPU time is 3% higher, which is within 0.7.0's own spread. Both commits miss the 5 ms target by far.

## Not checked

- Nobody has tried to break the second round of fixes, which answered those testers, nor the fixes of mass cancels, time zone data, backups and the command line.
- `models/daily_limit.pml` lacks the count of fills before a first limit.
- The refreshed planted bugs compile, but only `pool-withholds-nothing` was searched for.
- No load ran on contended claims across mixed releases.
- The simulator accepts any expiry for a daily limit of a firm that has one. Its random workload has no wrong NTP servers.

## Open in the checks themselves

- [One alarm of the audit](fill-after-suspension-timeout.md) and [the rules without a check](short-audits-reach-every-rule.md) were settled later.
- Seed 47003890 of release 0.7.0 is probably an error of the fault injection: the control group shrinks during a restore.

## Leads without a reproducer

- Heartbeats between sites still carry a reference time that no second source has confirmed.
- A FIX quote's answer now waits for a heal in more cases than in 0.7.0. The argument that it must [holds in part](proofs-that-no-fix-exists.md).

## After the speed work

| Check | Commit | Result |
|---|---|---|
| 400 new simulator seeds | 0e85f36e | One fails; see below |
| A tester of the fixed wrong answers | 2a07d668 | One regression, [a FOK order that passed over the best quote](../bugs/matching/all-or-none-order-traded-through-updated-quote.md). It is fixed, and that fix has had no tester |
| A tester of the nodes' changes, with one site | Up to b49f3711 | Two regressions of the overload's fix, both fixed. No loss in 6.6 million fills across kills and power cuts. It only read the changes of transfers, placement, elections and the cancel relay |
| That tester's review of changed tests, checkers and scripts | Up to d7c151f6 | Three were weaker, and are corrected |
| 95 reproducers of the bugs of 0.7.0, without their controls | 0e85f36e | All pass. One first failed in its set-up, on a port that was in use |
| [A restart of all nodes under the peak](restart-under-peak.md), on separate machines | Three builds | The third meets the requirement, in one run |

**Seed 52000040 fails `RiskRulesChecker`.** An increase from 103 to 156 was forwarded to a home that was then retired. By this release's rule it is `AMENDED` with all 53 in doubt, whichever check would reject it, so nothing
more can trade. The checker holds the new total against the maximum order value. It probably needs an exception for an increase that is wholly in doubt; that would accept more, and awaits a review.

Still open or unchecked:

- `REFUSAL_FETCHES_QUOTA` now makes checks in short audits, but [missed its planted bug](short-audits-reach-every-rule.md) twice.
- A leader that had stalled for 7 s and was deposed logged "Shard N fills nothing", and so counted a rollback. It probably compared its stale log with what its successor had shipped. This has no test.
- `FillRecount` may omit fills if the retention period was raised and the archive moved away. That is by reading.
- One small run with two kills, on cold nodes that were already seconds behind, had six `LATE_CANCEL` violations. It had no control.
- Nobody has run the spinning loops with nine nodes at a low rate, or with `bursty`.
