# What a cancel says about its target

## Problem

A cancel whose target was live at no site ended with `UNKNOWN_TARGET`, documented as "never ran". But only the site that runs an order
remembers it, for about 20 s, and a shard remembers 8,192 closed postings. So an order that had filled at site a, cancelled at b, "never
ran". That is the failover recipe's own case, and a client that believed the answer would buy again. The checkers compared totals, and
none looked at a reason.

## Options

The first three were rejected on paper.

| Option | Verdict |
|---|---|
| Every site remembers the other sites' requests | Triples the writes to the request table on the order path, and is still wrong after an eviction |
| The engine searches history | It is deterministic and does no I/O |
| A site speaks up only if it ran the target | Silence would mean "never ran", but a site without a valid clock and a retired site are silent too |
| **Each site logs its check, and "never ran" needs all three** | Chosen. Up to two more events, only for a cancel whose target is unknown at its site |

A missing check gives `OUTCOME_UNKNOWN`, so every gap errs toward the safe answer. The total is then in history. After `CANCELLED` the
site has imported all of the target's events and no site can start it, so a status query is complete. `Session.cancelAndResolve` and
`mulberry cancel` do both steps.

Events of rules versions 1 to 3 must replay unchanged. Their `UNKNOWN_TARGET` has the total -1 and the new one has 0, so `ReportWriter`
reports the old one as `OUTCOME_UNKNOWN`. That also corrects old history, and upgraded sites while version 3 is still in force.

## The same kind of fault elsewhere

| Found | Change |
|---|---|
| A replacement site did not remember its predecessor's amends | They count as evicted, like its orders |
| A replacement can import a tombstone before its predecessor's order | Its tombstones are no proof that the target never ran |
| An order that had ended at one site and rested at another under the same id was reported as closed | It is cancelled |
| A cancel with a lower id than its unknown target was rejected | Ids are not compared |
| The library ended an order's future with any `CANCELLED` report, even one that can overtake repeated fills | Only with the report that ended the order |
| An amend's `UNKNOWN_TARGET` cannot be certain without asking the other sites | It is documented as "no such live posting here", and is `TARGET_CLOSED` when the site knows better |

Not solved: a status query cannot tell an id that never ran from one whose events are all archived. The recipe holds within the
retention period.

## `OUTCOME_UNKNOWN` in a healthy run

The benchmark counted about three cancels per run at the peak as unanswered. Replaying the hot shard's requests through three engines in virtual time gave
two such answers in 91,953 cancels. The schedule is open loop, and cancels what its central book still holds. Both targets had sold out 12 and 15 s before, were
over 30 s old, and had been followed by over 35,000 closed postings, of which a shard keeps 8,192. So the answer was true and final, and the dealer already had every fill.
The benchmark was wrong to treat it like a rejection with that reason, and now counts it as answered.

## Checks

`AnswerChecker` in the simulator catches each of four planted bugs with seed 1. Its first version failed 92 of 100 seeds, because it did
not count an order that expired at once as having run.
