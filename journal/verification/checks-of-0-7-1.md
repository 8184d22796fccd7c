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

- [One alarm of the audit](fill-after-suspension-timeout.md) is probably the checker's error.
- The audit now fails when a rule made no check. On a busy host at a low rate, `REFUSAL_FETCHES_QUOTA` makes none, so no short run has passed under that verdict, although those runs had no violation.
  The upgrade's run also lacked `POSTING_STARTS_BEFORE_EXPIRY` and `CONNECTION_KEEPS_POSTINGS`. The workload must reach these rules; the verdict stays.
- Seed 47003890 of release 0.7.0 is probably an error of the fault injection: the control group shrinks during a restore.

## Leads without a reproducer

- Heartbeats between sites still carry a reference time that no second source has confirmed.
- A FIX quote's answer now waits for a heal in more cases than in 0.7.0. The argument that it must has had no review.
