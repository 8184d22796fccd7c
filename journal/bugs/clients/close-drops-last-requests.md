# close() dropped the requests before it

**Found by** an independent tester (a model).

**Symptom.** After 5,000 amends, a mass cancel and `close()`, all postings stayed live. A cancel for another leader route was never sent.

**Cause.** The logout closed the socket at once. That dropped the queued output, and the node's answers then reset the connection. The second session of a route was closed before its logon.

**Fix.** `SessionCore.logOut` writes the held cancels, and keeps the connection until the node closes it, for 5 s at most. A second session that has yet to log on goes on silently for as long. `MulberryClient.close` waits for both.

Keeping the whole session open until its requests are answered would add failover, but reports would then follow a token that the application takes after `close()`.

**Cost.** `MulberryClient.close` takes up to 5 s if requests are unanswered and the node hangs. Other commands take as long as before. These are the medians of five alternate runs against three nodes
with a small history, at a load average of 75; single runs varied by up to 1 s:

| Command | 0.7.0, s | With the fix, s |
|---|---|---|
| `order` | 1.96 | 1.86 |
| `order --request-id` | 2.46 | 2.36 |
| `history export` | 2.10 | 2.18 |
| `backup` | 2.24 | 2.33 |

**Test.** `MulberryClientTest.theNodeGetsEveryRequestThatPrecedesAClose` and `CancelAdmissionTest.cancelOutsideTheRouteIsSentAlthoughALogoutFollowsAtOnce`.
