# The resend of a filled order was reported as rejected

Found by an independent tester (a model). An order ended as `OUTCOME_UNKNOWN`. Its resend timed out unsent, and was reported as rejected, although 100 had filled.

**Cause.** The session forgot a request when it ended, so each resend counted as a first copy.

**Fix.** `ResendDetector` turns an unlogged rejection into `OUTCOME_UNKNOWN` if the id ran or may have run in this session, is a clock id
from before the session, or is another id sent within one request timeout of resuming from a token.

**Alternatives and mistakes.** An exact set of all sent ids grows without bound. Retrying such a request, as after a lost connection, would place new orders up to 30 s late.

**Test.** `ResendTest`. The simulator's `RequestChecker` no longer excuses the rejection of a repeat.

**Cost.** Some true rejections are reported as unknown: of an id below 64 later ones that ran, and of an application's own ids just after a restart.
A new session still cannot recognize a counter id that is resent without a token, or later than that.

## Second fix: counter ids

Only the venue knows whether a counter id has run. `RefusalVerifier` now holds the refusal of any id that this process did not generate, and asks the shard's
request table (`RequestIdQuery`). Without an answer the result is `OUTCOME_UNKNOWN`. The answer has the account's highest id in the shard, so a rising counter needs
one query per shard and connection.

**Alternatives.** Reporting every such refusal as unknown would make an invalid price unknown for ever. The highest id alone, sent at logon, does the same
to a counter beside one clock id. A status query reads history, which an overloaded site cannot afford per refusal.

**Test.** `ResendTest` and `NewRequestIdTest.aQueryTellsWhetherAnIdHasRun`. Three tests in `RetryTest` now declare their ids as generated.

**Cost.** Such a refusal can take a further round trip. A new request with an application's own id is unknown, not rejected, if the site or the shard is down.

## Third fix: an outdated highest id

Found by an independent tester (a model). A standby session with paused reports had had one refusal. Its resend of an order that the primary process
filled later was reported as `OVERLOADED`, because only reports raised the highest id of that first answer.

An answer now clears only the refusals that preceded its query. `OVERLOADED` and `RATE_LIMIT` still use the last answer and the reports since, unless the session has a report window.
An unanswered query is also dropped with its connection, because a node of release 0.5.0 ignores it.

**Failed attempt.** Without that exception, a benchmark at twice the capacity got `OUTCOME_UNKNOWN` for 2,907 of 381,000 refused requests, against none before, and answered 15% fewer per second (one run each).

**Test.** `ResendTest` and `PreviousReleaseNodeTest`.

**Cost.** A query per round trip and shard while other refusals continue.

A refusal for load that overtook the report of another process's first copy was still reported as a rejection.

## Fourth fix: queries deepened an overload

Found by the same tester. With 4,000 sessions, 64 shards and counter ids, an overloaded site got a query per session and shard at once. Over a million requests ended
as `OUTCOME_UNKNOWN`, against 7,000 without queries, and the site filled a third less.

A session now has one query in flight, and its shards take turns. If one fails, all waiting refusals are unknown. The same run then had 98,000 unknown outcomes, and filled no less than without queries.

**Test.** `ResendTest.refusalsInManyShardsHaveOneQueryInFlight`.

**Cost.** A session's first refusal in each shard waits for the others. In that run, with nodes and generator on four CPUs, the p99 of the first response was 26 s, against 4 s without queries.
Ids from `nextRequestId()` need no query.

## Fifth fix: no query for a refusal under overload

The delay of the fourth fix was itself the bug. A leader now sends an account's highest id with the last replay page, and the gateway raises it with each event.
An `OVERLOADED` refusal carries the result as `earlierCopy`: `NONE`, `UNKNOWN` if the feed is over 1 s old or has yet to catch up, or `NOT_CHECKED` for a lower id.
Only the last needs a query, and any query holds a refusal for at most 2 s.

The same run then had a p99 of 5.6 s and 2,310 unknown outcomes, against 5.1 s and 2,756 before there were queries (one run each, on CPUs that other work shared).

**Failed attempt.** With a limit of 500 ms, and a query whenever the feed was behind, two runs had 343,000 and 659,000 unknown outcomes, and a p99 of 10 and 14 s.

**Two wrong answers, found by review.** A generated id was reported as rejected although another session of the process had sent it too; `UnsentIds` now records that.
`UNKNOWN_INSTRUMENT` as the answer to the query counted as "never ran", although the node may only lag. Both are now unknown.

**Test.** `OverloadRefusalTest` and `RefusalVerificationTest`.

**Cost.** A field in `RequestRejected`, a feed item per account and replay, and a lookup per event. A gateway that stalls for seconds turns the refusals of an application's own ids
into unknown outcomes. So does an instrument that does not exist.

## Sixth fix: a delayed event of the first copy

`NONE` missed a first copy whose event had yet to reach the gateway, and the library still trusted an old answer for other refusals for load.

Each feed batch now names the last request batch that the leader has received. A gateway holds a `RATE_LIMIT` refusal that would say `NONE` until a later batch is named, and checks the id again.
One round trip serves all sessions of the shard, and passes through no query queue. After 1 s the client is left to ask. A leader's own `OVERLOADED` follows its events anyway.
An id that `NewRequestId` announced is not held. The library's exception is gone.

**Failed attempt.** The gateway first held its `OVERLOADED` refusals too. With 4,000 sessions, counter ids and 180,000 requests/s on three shared CPUs, 526,000 requests ended as unknown,
against 42,000 before and 36,000 after this was undone (one run each). Without the limit of 1 s, and with four times the room, it was 496,000.
So a gateway's `OVERLOADED` can still miss a first copy whose event is on its way. A test in `OverloadRefusalTest` that is expected to fail shows it.

**Test.** `OverloadRefusalTest.noRateLimitedIdIsCalledNewWhileTheEventOfItsFirstCopyIsDelayed` and `ResendTest.aResendThatIsRefusedForLoadIsUnknownWhileTheReportOfItsFirstCopyIsDelayed`.

**Cost.** Such a refusal of an application's own id takes a round trip inside the site, and each feed batch has 8 more bytes. When the library itself refuses one for `maxPendingRequests`, it asks the shard,
so the third fix's unknown outcomes can return there.

## A regression: held refusals were overtaken

An independent tester (a model) sent new counter ids at up to 30,000/s against a rate limit, without a fault. Up to 4,831 of 120,000 ended as unknown, against none before the sixth fix.
The limit admits later ids while a refusal is held. After 64 of their answers the library took the refused id for a resend. And one of their events made the node leave it to the library's queries, which timed out.

The library now decides at the submission whether an id may be a resend (`DelayedRefusalTest`). The node watches the feed for the held id itself (`HeldRefusalsTest`), at the cost of a lookup per event while it holds one.

## Open: a first copy that has yet to arrive

A first copy that is still in a stalled process, node or network can run after the shard has said no. Until then this run equals one in which the id is new, at the client and at every node, so both get the same answer.

| Answer in both runs | Result |
|---|---|
| Rejected, and the id stays usable | The delayed copy runs. It equals, byte for byte, the retry with the same id that the protocol allows from any session |
| Rejected, and the id is barred | That retry fails in every ordinary run, and an overloaded or leaderless shard cannot log the bar |
| Unknown | No refusal of an application's own id is ever definite, not even an invalid price, and its documented resend gets the same answer for ever |

Only the application can tell the runs apart, as it does by using `nextRequestId()` or resuming from a token. A test in `ResendTest` that is expected to fail shows it.
