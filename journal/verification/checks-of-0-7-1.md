# Checks of the fixes in 0.7.1

All ran on one 32-core host that other work kept at a load of 50 to 100. Every tester and reviewer was a model.

| Check | Commit | Result |
|---|---|---|
| 133 reproducers of the bugs of earlier releases, on real processes | c6e911ec | All pass |
| The reproducers of each bug of 0.7.0, with and without its trigger | The commit of each fix | See that bug's file |
| 550 simulator seeds in four runs | Several | One failed, and its bug is fixed |
| Three testers: the clients' record, clocks and disks, the wire protocol and the Java client | 2cbc62ae and early fixes | 3, 5 and 12 finds |
| Five testers that tried to break the fixes: history, backups, the engine and limits, FIX and clients, claims | The first version of each fix | 4, 3, 6, 6 and 1 finds. The last had only 12 minutes |
| [A review of each changed checker](stricter-checkers-of-0-7-1.md) | 21a5bc13 | Five were weaker, and are restored |

The finds that are not fixed are [known issues](../../docs/concepts/known-issues.md).

## Not checked

- Nobody has tried to break the second round of fixes, which answered those testers, nor the fixes of mass cancels, time zone data, backups and the command line.
- `ContendedBookRun` has had no review. Its rule of priority was rewritten twice before it passed.
- `models/daily_limit.pml` lacks the count of fills before a first limit. A new time zone that returns to a day of rules version 6 is covered only by seeds 320 and 700019.
- The refreshed planted bugs compile, but only `pool-withholds-nothing` was searched for.
- No load ran on contended claims across mixed releases.
- The simulator accepts any expiry for a daily limit of a firm that has one. Its random workload has no wrong NTP servers.

## Open in the checks themselves

- [One alarm of the audit](fill-after-suspension-timeout.md) is untraced.
- The audit now fails when a rule made no check. On a busy host at a low rate, `REFUSAL_FETCHES_QUOTA` makes none, so no short run has passed under that verdict, although those runs had no violation.
- Seed 47003890 of release 0.7.0 is probably an error of the fault injection: the control group shrinks during a restore.

## Leads without a reproducer

- With overlapping reductions and 30 blocks a second, 96 of 135 orders waited for their whole 250 ms (0.7.0: 37). One FOK order of 388 expired there as `NO_LOCAL_QUOTA`.
- `PendingReductions` lets the unfillable all-or-none order of a firm with a block claim during every reduction, which may delay younger orders.
- Heartbeats between sites still carry a reference time that no second source has confirmed.
- A FIX quote's answer now waits for a heal in more cases than in 0.7.0. The argument that it must has had no review.
