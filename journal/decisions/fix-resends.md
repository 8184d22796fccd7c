# The FIX gateway never sends an order twice

## Problem

Release 0.6.0 placed a resent order whose ClOrdID it did not know, unless a search of the history found an order that its directory lacked.
It also resent every stored, unanswered order at a logon. Independent testers (models) showed four failures with separate processes:

| Case | Result on 0.6.0 |
|---|---|
| A backup is restored while the site of the first copy is partitioned | An order of 100 fills 200 |
| A session fails over to a second gateway and back, with no restore | The same |
| The first copy waits in a paused gateway while the resend reaches another | The same |
| A backup holds an order that the venue rejected afterwards | The rejected order fills |

The mechanism was wrong: it acted when it found no evidence of a first copy. It had been [patched seven times](../bugs/fix/fix-restored-directory.md), and
[three more gaps](../bugs/fix/fix-restore-check-gaps.md) were known.

## Options

An exhaustive model of one order, one resend, two gateways and two sites judged them.

| Option | Result |
|---|---|
| Close the three gaps, and search the whole history | Trades twice. No search finds a copy in a paused gateway |
| Each site deduplicates by ClOrdID | Trades twice when the copies reach two sites |
| Place no unknown resend, but resend stored orders | A rejected order runs after a restore |
| Place no unknown resend, and answer it with 150=8 | The client is told "rejected" of an order that traded |
| **Place no unknown resend, answer `OUTCOME_UNKNOWN`, and resend no stored order** | Passes |
| Keep the session's state in the venue's log, and fence older connections | Passes, and gives exact answers. It needs new events and queries, so it is left for later |

## Decision

- A resent order, replace or quote with an unknown id gets a BusinessMessageReject. So does every later question about that ClOrdID, because
  "duplicate" and "unknown order" both carry OrdStatus 8.
- The exception is a PossDup whose first copy was lost within the connection. Its MsgSeqNum must lie in a gap that opened after the Logon, and its
  OrigSendingTime must not precede the Logon. The prototype had only the first condition, which an application's own resend behind a gap also meets.
- The answer to an unknown quote waits until the previous quote is withdrawn, like any rejection, and ignores QuoteResponseLevel.
- A logon looks up each stored, unanswered order or amend, and cancels the order unless the request ran.

The history search and most of `RestoreGuard` are deleted, about 330 lines.

## Cost

An order that is in flight at a disconnection, or that an engine queues while it is disconnected, is not placed. Reports carry PossResend for two minutes
after every Logon with a reset or a gap, instead of only after the first since a start.

## Tests

`UnknownResendTest`, `ResendOriginTest`, `RestoredRequestTest` and `RestoredDirectoryTest`. The audit accepts `OUTCOME_UNKNOWN` only as the sole answer to a resend.
