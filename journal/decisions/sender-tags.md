# Sender tags, expiry and final rejections

## Problem

Four wrong answers had one cause: the venue knew a request only by its id and arguments, and nothing of the copy that
carried it.

| Wrong answer | How it was known |
|---|---|
| Two processes generated one id for equal orders. After a lost connection or leader, both took the one fill as their own | A test in `ResendTest` that was expected to fail; see [the earlier fixes](../bugs/requests/colliding-request-ids.md) |
| An order passed its age limit in the socket of a paused node, and filled when the node resumed | `PausedNodeTest`; see [the first fix](../bugs/fix/fix-order-ages-at-its-site.md) |
| A refused resend of a counter id was called rejected while its first copy was in transit | `ResendTest`; see [its proof](../bugs/requests/rejected-resend.md) |
| `mulberry order --request-id 9001` with a price off the tick answered `OUTCOME_UNKNOWN`, however often it was repeated | An independent tester (a model) |

## Colliding ids

| Option | Cost | Result |
|---|---|---|
| Announce each new id to the leader, as release 0.6.0 did | Two frames (40 bytes) and a feed item per request, and a table in the leader | The knowledge is lost with the leader or the connection |
| Ids that the venue issues | A second path, since applications may choose ids, and expiry of sessions | `nextRequestId()` could no longer return at once |
| A tag in the request table, and a verdict of the leader on each copy | A column, and a wait for a leader after each failover | Tried before, and not merged |
| **A tag in the request's first event** | 17 bytes on the wire with the other new fields, 13 in the command, and up to 5 in the event | Chosen |

The log already survives every fault, and the report stream already reaches each session of the account. So the engine only
copies the tag, and the library compares it. An exhaustive model of three sessions holds, and fails if a copy loses its tag
after a lost connection. A first report without a tag counts as the session's own, because a standby process may have resent
the request. That also makes one rule serve a site that still runs rules version 5.

The tag is 4 bytes after an event's varints, which a [flag](event-encoding.md#request-ids-from-a-clock) announces. At the front it would shift every index that the
prefetcher reads. `EventLog` attaches the tag to the next event with the
request's id, not to the next event: an amend can first log the rejection of the reduction that it supersedes.

**What the model left out.** It has one report per request.

- The stream can deliver a *later* report of the other process's order, which has no tag. An order's first report is the one with
  no earlier fill and without the `queued` flag. A new flag was not added, because a wire client may compare the whole byte.
- The end of a pending amend looks exactly like an amend that ran at once. The library remembers the foreign pending amends that it has
  seen. Storing the tag in the engine's pending row would be exact for a session that starts in between too, but changes the snapshot layout.
- If the repeated first report has no tag, the reports that were skipped meanwhile were the request's own. The library sends one more copy to get them.
- The application's resend after `OUTCOME_UNKNOWN` keeps the tag if it uses the same session. A tester later found [five more gaps](../bugs/requests/gaps-in-sender-tags.md).

## Expiry

`sendWithAge` sends the end of the request timeout in reference time, and the engine logs `REQUEST_EXPIRED` for a later first copy.
A check in the gateway would leave the same gap between gateway and leader. The rejection is logged, so a copy with a later expiry cannot run either.

The client's wall clock is no basis: at 30 s slow it would expire every order. One sample at logon is not enough either, because 100 ppm of drift is 1 s
in three hours. So heartbeat echoes carry the time too, and a busy link sends one every 30 s. Each sample bounds the offset from both sides,
and the estimate moves only as far as the bounds require. Taking the newest sample would make a client that reads an echo 20 s late expire its orders 20 s early.

`nextRequestId()` uses the same estimate, so two hosts whose clocks are over 20 s apart no longer lock each other out. It keeps a wall clock that is within 500 ms:
two nodes' estimates differ by milliseconds, which would let the ids of a restarted process fall below those of its predecessor. A node sends no time that it does not know within 500 ms.

## Rejections of a resend

An unlogged refusal cannot speak for a copy in transit. `Session.resend` lets the application say that there may be one, and its refusal is then unknown.
That alone would make an invalid price unknown for ever, which was the command line's bug.

| Option | Result |
|---|---|
| Report a broken rule as definite once the shard says that the id has not run | A first copy in a paused node has passed the old tick size, and runs afterwards |
| Cancel the id, and report the refusal once that is final | It needs all sites, and can end a live order |
| Log every broken rule | Each typing error uses up its id, and clients of release 0.6.0 lose the detail text |
| **Log it only for a copy that is marked as a resend** | Chosen. Every such refusal was `OUTCOME_UNKNOWN` before |

The library marks each copy of which it could not report a refusal as definite, its own resends included. Arguments that are invalid under any rules
need no log: the refusal says so with `earlierCopy = INVALID`.

## Mass cancels in the library

A session's mass cancels carry its sender id and no age. Two details were wrong in the first plan.

- *Keep only the latest of a scope.* A repeat from a new session has no sender, so it supersedes nothing, and the older one would end new postings at the heal.
  The library keeps each that no other supersedes, up to the eight that a shard distinguishes.
- *Name overtaken requests once another site has accepted the relayed copy.* That site sends the mass cancel ahead before it answers, and its tombstones can be lost with it.
  The session's own copy then counts as known, and ends nothing. The requests are now named from the moment of the relay, and an acceptance counts only for a copy that named them.

Repeats of accepted mass cancels go before all other requests. Sorting by id did that only for ids of one sequence.

## The library's structure

`PendingRequests` had 793 lines, and eight booleans per request. It now decides only what an answer means. `RequestSender` writes and retries copies, `MassCancelSender` and `SenderTags`
hold the two mechanisms above, `OpenRequests` keeps what has no final report, and `RefusalReporter` decides between rejected and unknown.

## Limits

A third session's resend of a collided id has no tag, and gets the other request's outcome: its bytes are the same in both runs.
The library of release 0.6.0 gets no `requestIdSlot`, because it would wait for the answer to its announcement. So it draws a random residue, detects no collision, and does not verify refusals.

## Tests

`SenderTagTest` in the library and the gateway, `RequestOptionsTest`, `MassCancelSenderTest`, `ReferenceClockTest`, `InitialAgeTest`, `RequestIdsTest`, `PausedNodeTest` and `VenueSessionTest`.
