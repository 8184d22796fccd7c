# Independent checks of starting from a snapshot

The tester wrote none of [the design](../decisions/snapshot-first-recovery.md). The scripted cases are in `MissingHistoryScenarioTest`.

| Promise while history is missing | Result |
|---|---|
| Digests, exports, a request's history and trade reports wait, and equal a survivor's at every point of the fetch | Holds: 84 reads |
| A backup fails instead of omitting events | Holds. The error is the client's timeout, not `UNAVAILABLE` as the manual said |
| A resend of the lost site's order does not run again | Holds. It ends as `OUTCOME_UNKNOWN`, and its status query waits for the fill |
| A bust is not repeated, and a block and a daily limit stay in force | Holds |
| A replacement neither logs nor is ready before it has the events after its snapshot | Holds |
| The fetch survives the loss of the donor site, and of two disks in turn | Holds |
| The last complete replica is not removed | Holds |
| Archived events are fetched | [Failed](../bugs/sites/replacement-skipped-hung-archive.md), and fixed |
| The last complete site is not retired | [Failed](../bugs/sites/retirement-of-the-last-history.md), and fixed |

Seeds 7001 to 7120 ran at f28fff29 with an uncommitted bias: three sites, a site loss in every round, slow history for every replacement, clients that move to it, and
retention in a third of the seeds. They had 113 adoptions and 56 rebuilds with slow history, and no violation. Quote protection at a replacement was covered only by them.

A client that resumes at the replacement from a token among the missing events gets no report, also of a new order, until those events arrive. The manual now says so.

## Changed tests and checkers since 2435cdb0

| Change | As strict as before? |
|---|---|
| `ReplacementStartScenarioTest` starts an upgraded cluster | For the full import, yes. The default path had lost this check, and has it again |
| `SiteReplacementScenarioTest` does too, and copies a's archive to b before deleting it | Yes. The copy only supplies the files that the test puts back. The default path had no case with missing or hung archives, and now has both |
| `UnknownHistoryStartScenarioTest` waits for two checkpoints | Yes. It establishes the precondition, and no assertion changed |
| `ReportChecker` accepts the status `BUSTED` in a complete read | For other trades, yes. Nothing checks there that a second site has a busted fill. A trade's `priceType` is compared with itself |
| `MatchingChecker` skips postings that may be blocked | Yes without blocks, and the exception is the new rule |
| `LotSizeChecker` skips `FIRM_QUOTA_REQUESTED` | Yes. It is a request, like `QUOTA_REQUESTED` |
| `Checkers` passes no frontier for the events of an adopted snapshot | Yes for every event that is applied singly |
| Other changed lines | Renamed commands, new arguments and added rules |

The new adoption check wrongly failed a second replacement, because it did not count the first one's snapshot as committed. It now does. The tester made that change, and nobody has reviewed it.
