# Review of the checkers for rules version 6

An independent reviewer (a model) read the changes since release 0.6.0 to the simulator's and the audit's checkers, and replayed four seeds. It ran no audit and no planted bug.

## Changes that followed a failure

| Change | Verdict |
|---|---|
| At most three floods of mass cancels per seed | **It weakened the workload, and is reverted.** Seeds of that kind had [repeated withdrawals](../bugs/cancels/deferred-withdrawals-repeat.md) and [restarted downloads](../bugs/storage/checkpoint-restarts-snapshot-download.md) |
| Each `CANCEL_PENDING` counts as an entry of the request table | **Too loose, and tightened** to once per target. Tombstones do take entries (seed 7,498 had 1,487 targets for a table of 1,024), but the repeats were the first of those bugs |
| A suspended posting counts as stopped at its import | **Too loose, and tightened** to runs that have used rules version 5. Otherwise a stopped posting is never shown as suspended |
| Only the last 256 refused requests must be named | Sound: the protocol specifies it |
| A fill without a wall reading uses those within 50 ms | Sound. It extrapolates from the site's own readings, and fails if there is none. The old default was 800 ms |
| The audit retries a mass cancel only for 20 s | Sound: a later one from a restarted session is specified as a reused id |
| A replaced host's running process counts as a verified voter | Sound: it still has the current disk, and answers |
| `OperatorCommands` samples at each poll | Sound. It records only data that a shard of that site really had |
| `DeadlineScenarioTest` expects `OVERLOADED` after a restart | As strict: one reason, the one specified when the site's shares might have filled the order, and still no fill |
| `RequestStatusScenarioTest` compares medians of seven | As strict for its purpose. A search of all history would slow every sample |

## Other changes

| Change | Verdict |
|---|---|
| Both deadline checkers, `ResendChecker`, and the audit's removed allowances for 0.4.0 | Stricter |
| The audit's premise on early cancels | Has the three conditions that the check of 0.6.0 asked for. Only a run at the peak can show that the alarms are gone |
| The two mass cancel models, and the checkers of closes, collisions, halts and cancel-on-disconnect | Follow the design. The simulator's excuses only what the manual's two limits do |
| Expected failures | All seven accept only `MultipleFailuresError`. Six were run, and failed on their stated assertion. `SaturatedLinkAfterCutTest` ran its load inside `assertAll`, which wraps any exception; that is corrected |

## Weaker than before, and left so

- Under rules version 5, nothing checks ages or the 1 s of sparing. Only the digests of that version pin them.
- The rule for named requests ignores acceptances at a site that was ever lost, so a replacement is not held to it. The old checker held every site to it.
- The audit excuses any lower id as named if no recorded session sent the mass cancel, as with the FIX gateway's.
- `ResendChecker` takes the product's word that history was unreadable.
- Random seeds do not catch `control-lease-ignores-changes`, or a forgotten overflow slot. Scripted tests do, according to their authors.

## An importing leader handed over again and again

In seed 286 of the checkers' search, a replacement's shard changed its leader every 1.4 s, and missed the progress limit. Print statements showed one cause each time: the leader's history writer
was 64 blocks behind, so `Replica.runMaintenance` marked it unfit. Its successor then imports the same backlog. That costs only time, and was not reproduced with production sizes.
Another tester found the same cause, so this review changed nothing there.
