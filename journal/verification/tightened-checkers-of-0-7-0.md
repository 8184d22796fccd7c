# Checkers that had become weaker, and rules that no test fired

A review (by a model) found three checkers weaker than in 0.6.0. A second reader (also a model) then read the last edits of the others.

| Checker | What it let pass | Now |
|---|---|---|
| `ReportChecker` | A busted trade of a complete read without a second site; any bust id, price type and symbol; every field of a follower's bust row; a busted row without a bust id | All are compared with the logs and with what the workload set. A bust row follows its trade |
| `BustChecker` | A follower's row for the later of two busts | It must be the first that survives |
| The audit's `HistoryCheck` | Any `REJECTED` event without terms | Only a forwarded amend, or in an upgrade an origin that has not yet recorded terms |
| `CounterpartyChecker`, and so `MatchingChecker` | After any site loss, a pair that was ever blocked never had to trade. A replacement never had to enforce a block | Changes count per incarnation. A replacement must have what both survivors had acknowledged |
| `CounterpartyChecker`'s books | A blocked dealer's price, once any trader's order had had that price | Only postings give a level a dealer. A seed then found [a product bug](../bugs/operator-changes/new-leader-shows-blocked-posting.md) |
| `RiskRulesChecker` | An order's later fills were valued by their own quantity, and a fill without terms was skipped | Every fill values the whole order at its limit price, and a buy at the fill's price too |
| `VerifiedMajorityChecker` | One witness excused every group of its node, even with no other verified voter. Two of four voters always sufficed | One witness justifies one recovery, and needs another verified voter. Two of four suffice only if the voters have changed since the start |

Judging a failed leader's fill by the true time of its stamp, the last edit of `CounterpartyChecker`, is sound.
Seeds 1 to 400 and one audit of 40 s raised no alarm from these rules. That audit had no upgrade and no lost site.

## Finding the rules without a test

`Violation` was changed for one run of the checkers' tests to record its call site, and every `require` without a record was listed.
`HaltChecker`, `DailyLimitChecker`, `QuoteProtectionChecker`, `RepriceChecker`, `RestoreChecker`, `RiskRulesChecker`, `TradingDayChecker`, `ScheduledCloses`
and `ZoneChecker` had no test at all, and `OperatorChangeChecker` lacked four. Each rule that is new since 0.6.0 now fires in a test.

## Wrong guesses

- **A witness need only be counted when one replica of a group recovers alone.** The replicas of a restarted site recover within one check, so nothing was ever counted, and the
  new test did not fire. The replica that started first now uses the witness.
- **A mass cancel names only what its session sent before it.** In seed 527 a session ended, and its successor resent id 161 after its own mass cancel 172. The protocol says that
  the node names such an id. `MassCancelModel` now permits that if the request's first send preceded the mass cancel.

## Still trusted or untested

- `VerifiedMajorityChecker` takes a node's word that it had a witness or an attestation, and counts an attestation for all its groups.
- About 30 rules from 0.6.0 and earlier, most of them in `SessionChecker`, `RequestChecker` and `ConvergenceChecker`, fire in no test of the checkers. Planted bugs fire some.
