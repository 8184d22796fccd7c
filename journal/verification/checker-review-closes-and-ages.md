# Review of the checkers for closes, disables and mass cancel ages

A model that wrote none of them reviewed the checkers and fault tests that changed between 4d484f24 and b8148f05, and compared each tolerance with the manual.

## Rules that were looser than the promise

| Was | Is | Fires on |
|---|---|---|
| A site could skip a close if its earlier one lasted any time longer | It must last 1 s longer, less the spread that the clocks really had, unless the close was given on both sides | `RestrictionNumbers` without its margin, in `MissedChangeScenarioTest` |
| The skipped close need not have ended | The site must have its resume | `getDueNumber` without `inForce`, in `SecondChangeScenarioTest` |
| Only an account's first disable was checked, and none at a replacement | Every close and disable, at every site | No second disable is due, in both cases of `SecondChangeScenarioTest` |
| Another site's posting could fill if it was stamped under 1.5 s before the change. Replacements and sites with a faulty clock were exempt | True time alone, and nobody is exempt | An empty `extendCutoff`, in `MissedChangeScenarioTest` |
| No rule for a change that runs twice | `RepeatedChangeChecker` | `disable-runs-twice.patch`; a new number for each change, in `OperatorChangeScenarioTest` |
| An earlier copy of a mass cancel excused the fill of any target with a higher id | Only of a posting that can be held, in the simulator and the audit | `CheckersTest`, `MassCancelCheckTest` |
| The age of an unstamped deferral could reach 800 ms before the send, and a client's age was unbounded | No copy dates from before its send, on the slowest clock since then | `CheckersTest`, both `mass-cancel-overstates` patches |
| No rule for the age of an early copy | It dates from another site's copy, to within 2.1 ms | `early-mass-cancel-loses-age.patch`, `MassCancelCheckTest` |
| Every first copy had a generated id, and mass cancels came singly | Half of the clients use counter ids. A third of the seeds send bursts of up to 23 mass cancels | It found [a bug](../bugs/cancels/mass-cancel-misses-refused-request.md) |
| `DamagedDirectoryTest` accepted any `IllegalStateException` | Only one whose cause is the reported damage. The first version cannot pass, because a query wraps the exception | |

**False alarms of the new rules.** Four seeds failed, for two errors of the checkers. A site that receives an enable together with the next disable stays disabled,
and has nothing to withdraw again. And the engine can log other events between a client's mass cancel and the end of its command. At first, two planted faults went
unnoticed: the end of a restriction was dated by the shard's next event, and an idle shard logs none.

**What the rules cannot see.** A change counts from the answer to its command, which takes 3 s in a partition; the order of closes, and of a first disable, is checked from the start.
The rule for both sides of a cut needs equal histories before the cut, and only scenarios reach it. The audit takes a copy for an early one only
if its session had neither relayed it nor reconnected. It trusts the timestamp of a `PRIORITY_INHERITED` event.

## Changes that are as strict

| Change | Reason |
|---|---|
| `Checkers`, `Findings`, `RecordBuilder`, `TrackedRequest` | Wiring, a new field, and a method's visibility |
| `CancelTimes`, `PriorityCheckTest` | Stricter: the lead of 1 s ends with the upgrade. All four earlier cases remain |
| `RequestStatusScenarioTest` | New cases, and a parameter for a helper |
| `RetirementDecisionScenarioTest` | It expects the refusal of a join that it had expected to succeed, which was the bug. Its final assertions are the same |
| `UnreadableLogSectorTest` | The same assertions, through the real start instead of a separate check |

## Tests that nobody had seen fail

Each part of the fix was removed in turn.

| Test | Parts noticed | Added |
|---|---|---|
| `OverloadRefusalTest` | 5 of 6 | Nothing yet for the reset at a resubscription |
| `RefusedLogonsTest` | 5 of 6. It does not reach the call in `FixConnection` | A case for a first logon, and `FixGatewayTest.aReportThatAnEngineMayHaveSkippedForARefusedLogonIsCopied` |
| `SchemaVersion3Test` | All 3 | `Post`, `Order` and `RequestRejected`, which have grown since |
