# The planted bugs of release 0.7.0

Most of the 81 patches had not been run since the engine changed. At 5ea36583, **a seed catches 76, and a scripted test each of the other five.** Every seed and test below
passes without its patch. The only later change of product code before this entry moved a message to another class.

## Caught only by a test

| Patch | Seeds that missed it | Test that fails with it | Why seeds miss it |
|---|---|---|---|
| `control-lease-never-expires` | 250; an earlier commit's seed 192 caught it | `ControlLeaseScenarioTest`, 7 of 16 | It needs a fill in the last 2.5 s of a control outage, which few seeds have |
| `control-lease-ignores-changes` | 410 | `ControlLeaseScenarioTest.nodeThatHearsItsControlLeaderButGetsNoChangesHaltsItself` | The same, in an outage that loses only the changes |
| `missed-disable-is-skipped` | 250; an earlier commit's seed 118 caught it | `MissedChangeScenarioTest.disableThatArrivesWithItsEnableEndsAPostingBeforeAnyEventOfItsSite` | The other site's event ends the same postings, normally at once |
| `retirement-revokes-cancel` | 589 | `CancelScenarioTest.retirementKeepsASurvivorsCancelThatOvertookItsLog` | A cancel must overtake its site's log, and that site be lost in between |
| `witness-without-registration` | 526 | `WitnessTest`, 5 of 16 | A voter must be down while another restarts without an entry that the third lacks |

The last column is from reading the workload, and was not measured. The tests ran at 5ea36583; the seeds, except those of `missed-disable-is-skipped`, on commits of the preceding hours.

At first **nothing caught `missed-disable-is-skipped`**: not 200 seeds, and not the 47 tests of its two scenario classes. Its test is new, and the heal after a change on both sides of a
partition now lets the changes arrive up to 3 s before the shards' events. A control outage that loses only the changes now always has a halt, which did not make a seed catch
`control-lease-ignores-changes`.

## Caught by a seed

Each patch first ran the seeds that had caught it on earlier commits, and then seeds from 1, so these are not always the lowest. Most caught their patch again after an hour of other changes.

| Seed | Patches |
|---|---|
| 1 | `cancel-final-too-early`, `confirm-before-import`, `disconnect-spares-other-sites`, `every-disk-is-verified`, `fill-omits-better-price`, `ignore-remote-timestamps`, `mass-cancel-ends-late-posting`, `mass-cancel-runs-twice`, `never-ran-on-one-check`, `one-verified-disk-suffices`, `refusal-fetches-nothing`, `report-names-own-firm`, `retry-runs-twice`, `sender-on-falling-id`, `subscriber-skips-page`, `trade-confirmed-too-early`, `trade-page-skips-event`, `transfer-credited-twice`, `unknown-total-as-zero`, `unseen-target-as-closed` |
| 2 | `import-overtakes-close`, `mass-cancel-misses-import`, `schedule-closes-once-per-site`, `schedule-lifts-halt` |
| 3 | `book-shows-blocked-postings`, `first-event-omits-tag`, `foreign-tag-is-accepted`, `library-ignores-foreign-tag`, `mass-cancel-supersedes-other-sender`, `pre-open-refuses-postings`, `shard-ignores-dealer-block`, `snapshot-before-history-sync`, `unrun-target-as-closed` |
| 4 | `bust-is-reported-twice`, `bust-misses-dealer`, `mass-cancel-needs-own-copy`, `read-without-cursor`, `reserve-ignores-lot-size`, `stamp-with-bad-clock`, `trade-through` |
| 5 | `skip-rollback-check` |
| 6 | `pre-open-accepts-orders`, `schedule-opens-at-pre-open`, `split-ignores-lot-size` |
| 7 | `deferred-mass-cancel-is-dropped`, `list-omits-remote-orders`, `trade-names-counterparty` |
| 8 | `commit-without-majority` |
| 10 | `mass-cancel-ignores-sender`, `review-stops-early`, `vote-for-stale-log` |
| 11 | `trigger-is-not-reported` |
| 12 | `vote-from-old-disk` |
| 14 | `acknowledge-before-sync` |
| 15 | `close-is-final-without-evidence`, `close-keeps-orders` |
| 16 | `fill-leaves-small-remainder` |
| 17 | `expired-request-runs` |
| 19 | `fill-after-suspension-timeout` |
| 20 | `shard-ignores-quote-protection`, `unbounded-review` |
| 22 | `library-omits-mass-cancel-repeats`, `move-ignores-min-fill` |
| 23 | `pool-withholds-nothing` |
| 32 | `record-misses-batches` |
| 39 | `fence-on-one-vote` |
| 43 | `close-reuses-id-in-force` |
| 44 | `trigger-keeps-window` |
| 48 | `moved-session-omits-names`, `operator-cancel-final-too-early` |
| 50 | `fill-after-quota-wait` |
| 69 | `mass-cancel-misses-held-request` |
| 73 | `refused-resend-loses-tag` |
| 83 | `operator-id-is-ignored` |
| 211 | `amend-leaves-small-remainder` |
| 219 | `schedule-skips-late-transitions` |

## Method, and what went wrong

A new JVM spends about 90 s of CPU time on compilation, and a warm one runs a seed in 1 to 4 s. So each worker kept one JVM, and redefined a patch's classes through
`java.lang.instrument`. That ran the set in about 20 minutes on four shared CPUs. Two patches add or remove a method, and ran on the class path, as `simulator/planted-bugs/run` does it.

**A failure under a patch is not always that patch's.** Four late failures came from a checker that had nothing to do with the patch:

| Seed | Under | Cause |
|---|---|---|
| 527 | `witness-without-registration` | It also failed without it: [a false alarm](tightened-checkers-of-0-7-0.md#wrong-guesses), now corrected |
| 590 | `retirement-revokes-cancel` | The same: [a rolled-back site's close](../bugs/operator-changes/checker-counted-rolled-back-close.md) |
| 411 | `control-lease-ignores-changes` | The same: a replacement's history stayed incomplete. It passes with the classes of a23d0cf2 |
| 246 | `control-lease-ignores-changes` | A replacement still had gaps in its history after 18 s. It passed without the patch, which shifts the timing. Probably the slow simulated transfers that were corrected afterwards; it was not replayed |

`run` would have counted the last as caught. The opposite also happens: `no progress` names only the last obstacle that was sampled, so seed 52 reported a replica 6 ms behind, after 20 s
of a posting that `moved-session-omits-names` had left live.
