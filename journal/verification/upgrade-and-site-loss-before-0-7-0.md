# The upgrade and a site loss after the order record

An independent tester (a model) ran the audit after the order record, the dealer controls and the new TLS record layer had landed. Each run
sent 1,000 requests/s for 270 s from 96 accounts, with `--features closes,senders,disconnects`, on an overloaded host.

| Run | First result | With the fixes below, and the same seed |
|---|---|---|
| `--upgrade-from` and `--client-from` the real 0.6.0, seed 7101 | No logon. Then 38,517 violations of `REPORT_SURVIVES` | Passed |
| `--lose-site c`, seed 7102 | 61,465 violations of `REPORT_SURVIVES` | Passed |

A run of 90 s with `--features fix,limits,instruments,export` and seed 7103 passed at 46ad7c417. The audit does not use the new controls, busts or
`explain`, so no run covers them.

## Two bugs of the audit

- **No logon.** `--client-from` loaded 0.6.0's client with this release's transport, whose handover now needs a handler that the old client does not
  install. No application has that mixture. The loader takes the transport from the other release too (`PreviousClientLoaderTest`).
- **`REPORT_SURVIVES`.** A `REJECTED` event now has the price and quantity of its posting or amend, as docs/operating/order-record.md says, and the report still has
  none. The rule required them to be equal, which meant both 0. It now requires 0 in the report, and in the event either 0 or what the client sent
  (`HistoryCheckTest`). The simulator checks that a first event has its terms. Nobody else has reviewed the replacement.

## One bug of the client library

Seeds 32000470, 32000523, 32000757 and 32000958 of f28fff29c found a request's history out of order. The checker was right. In the first, one page ended with an
event of site c, and the next had an event of site a that was stamped 35 ms earlier. Each page is sorted, but a site can import such an event between two.
`readRequestHistory` now sorts all pages (`RequestHistoryTest`). `explain` already sorted its steps. All four seeds pass with the fix.
