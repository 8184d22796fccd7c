# A session that resumes at a replacement gets no new report before its missed events are fetched

**Found by** a reviewer (a model), in a scenario. The manual was amended then. The order cannot change, but part of the wait was a bug.

## No new report can come first

Let the token's position in some origin log be *t*, and let the replacement lack an event *e* after *t*. Its state comes from a snapshot, which does not say which account
an earlier event concerned once that event's order or posting has ended. So there are two histories with the same state at the replacement: in one, *e* is a fill of this
account, and in the other it is not. A new report *r* follows *e* causally, because the replacement's first event acknowledges all that it adopted.

1. Suppose that the replacement sends *r* before any site has told it about *e*. It must do so in both histories.
2. In the first, the session then gets the report of *e* after *r*, or never. That breaks [causal order, or each report once](../../../docs/concepts/guarantees.md#3-one-order-of-events).
   A dealer could, for example, be told a posting's final total before a fill that the total includes.
3. So *r* must wait for a message from a site that has *e*. While none can answer, no implementation can send it.

An independent review (a model) accepted this for an account that has an event in the missing range. **For an account that missed nothing the wait is open:** it follows from today's snapshot format, and
the first option below would end it. `SiteFromSnapshotScenarioTest.resumedSessionThatMissedNoReportWaitsForNoHistory` is expected to fail.

## The bug

Sessions with a similar lag share one replay page, which starts at the oldest of their tokens. One token among the missing events therefore held up every session of its group,
also those whose events were all there. After an accepted loss that had no end. A group whose page is unavailable is now halved, until each session waits only for its own events.
The groups merge again after their first page, so other replays cost what they did.

## The remaining wait

It is in proportion to what the session has missed, and not to the history. The fetch takes the newest events first, in ranges that double, so an event waits for at most
three times as many as follow it, or for the first range of 16,384. At another site the session would wait for a scan of the same missed events.

| Option that shortens it | Verdict |
|---|---|
| Record each account's last event in the snapshot | Helps only an account that missed nothing. It adds a table write to every event, and cannot serve drop copies |
| Let another site filter the replay | Saves the transfer but not the scan, so it gains a constant factor, for a second replay path between sites. The session can already move there |

**Test.** `SiteFromSnapshotScenarioTest.resumedSessionWaitsOnlyForTheEventsAfterItsToken` fills a new order of such a session while older sessions wait for events that never arrive. It timed out before the fix.
