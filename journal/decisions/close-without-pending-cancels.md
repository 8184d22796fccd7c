# A close needs no pending cancel

## Problem

The operator's close reaches all three sites at about the same time, so each counted as the site that had accepted it, and each cancelled every posting. That is
six events and three pending rows per posting. With 10 million postings the rows peaked at 34 million, and the close had not ended after 275 s.

## Options

| Option | Verdict |
|---|---|
| One event that deletes all postings | Rejected on paper. A dealer needs each posting's final quantity, and every reader of the history would have to derive it |
| Only the home logs `CANCEL_PENDING` and `CANCELLED` | It still doubles the rows. It remains the fallback for a site that may lack the close |
| **The close itself is the pending cancel of all its postings** | Chosen. One event per posting, and no further row |

A cancel is final when the logs of the sites with quota show that they have stopped. For a close they show that once for all postings, by a copy of the close or by
the acknowledgement of one, which `AppliedMassCancels` already tracked. Three things were missing:

- **A site still moved the quota of a closed posting** until its sweep came by. That move could have followed the home's `CANCELLED`, and named a posting that no longer exists.
  `QuotaMover` now refuses. The test is a watermark that only closes of rules version 6 raise (`CloseWatermarks`), not the site's rules version: a site can import such
  a close just before its own entries reach that version.
- **The other sites cancelled a posting themselves after 5 s,** which a sweep of millions exceeds. They now leave it to a home that is known to have the close. If that home
  is retired, the scan after the retirement finds the posting at its next home.
- **The sweep started before any other site's log could show the close.** It now waits two round trips and 100 ms. Without the wait only large shards would take the new
  path, and the simulator hardly ever.

The sweep is [background work](background-share.md), so the reports slow down when the imports of the other sites' reports load the node. There is no separate rule for the import lag.

A mass cancel of one account keeps its pending cancels: its dealer waits for those reports, and it has at most a few percent of the book.

With the planted bug `close-is-final-without-evidence`, a new case of `MissedChangeScenarioTest` fails as an oversell. The earlier scenarios passed with it, and a random search of 200 s did not find it. [The measurements](../measurements/harder-target.md) have the result.
