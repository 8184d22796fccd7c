# Checkers that excused bugs

An independent review (a model) of 0.7.0's checkers found exemptions that the manual does not allow. They hid wrong answers that testers then showed by other means.

| Checker | What it excused | Now | Shown to fire by |
|---|---|---|---|
| Ten assertions of the command tests | Any table of reports, because its header has `FILLED` | They need a fill's row. The daily limit test no longer retries its order 20 times | They are plain assertions |
| The audit's priority, shortage and quota rules | Every order of a firm with a block or a limit, which it counted as passes | Only a posting whose dealer blocks the firm. A block that changes during the run makes the case *waived* | `ControlChecksTest` |
| The audit's reasons | Every `DAILY_VALUE_LIMIT` of a limited firm | `DAILY_LIMIT_EXPIRY_IS_TRUE`, and a firm whose limit it never approaches | `FindingsTest`, `ControlChecksTest` |
| The audit's verdict | A rule without a check. Price protection had none in all final runs of 0.7.0 | The run fails. The load starts 10 s before the faults, because that rule needs 5 s of healthy links | `ControlChecksTest` |
| `VerifiedMajorityChecker` | A node whose replaced host's process existed, even frozen or never verified | That process counts only for groups whose disk was verified, and once it has resumed | `VerifiedMajorityCheckerTest` |

`DeadlineChecker` had a false alarm in seed 47001744. It dated an event by a reading that the leader took while its clock was 2 s fast, and could not stamp. It now gets only readings that may be stamped.

## The review of this release's changes

A model that had written none of them read every changed checker and test expectation, and found five weaker than before.

| Checker | Could hide | State |
|---|---|---|
| `FinalVerification` gave a node that missed history every archive | A fetch that gives up although a live peer has the events | Restored |
| `DailyLimitChecker` did not check the engine's day | A firm that never gets its next day's limit. Such a mutant passed three seeds | Restored; the mutant was not run again |
| It skipped fills that were made in another time zone | A new zone that issues the allowance again | Restored. Seeds 320 and 700019 then showed such a bug, now fixed |
| It skipped an event whose version of the controls it had not recorded | Any fill above the limit. It skipped 6 events in 259 seeds | Restored; that is now a violation |
| `MassCancelChecker` excused every request that a later session resent | A mass cancel that ends its own session's later order | Restored |

## Options

- **Judging every expiry for a limit.** The history has neither the limits nor the allowances, so an expiry with room may be a partition's or a failover's. The audit decides the two ends: no room under the
  last limit, or a thousand times the room needed. In one run, 1,882 expiries were decided and 514 waived.
- **Counting a refusal with nothing in reach as a check of `REFUSAL_FETCHES_QUOTA`.** That would let the rule pass on a busy host, where it makes no other check. It would be a vacuous pass again, so such a run fails.

## Released rules

`ReleasedRulesRun` now has the commands of rules version 6. Its 200 seeds reach 49 of the 52 event types; the others are a mass cancel of version 3, the proxy vote and the restore.
The first fixtures of 0.7.0's directories did not start. That was the test's fault: the simulated bootstrap, with the same seed, had put the fixture's lineage into the continuity record.

Two seeds in seven now start under earlier rules, one under version 5 and one under version 6.
