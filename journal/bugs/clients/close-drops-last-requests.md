# close() dropped the requests before it

**Found by** an independent tester (a model).

**Symptom.** After 5,000 amends, a mass cancel and `close()`, all postings stayed live. A cancel for another leader route was never sent.

**Cause.** The logout closed the socket at once. That dropped the queued output, and the node's answers then reset the connection. The second session of a route was closed before its logon.

**Fix.** `SessionCore.logOut` writes the held cancels, and keeps the connection until the node closes it, for 5 s at most. A second session that has yet to log on goes on silently for as long. `MulberryClient.close` waits for both.

Keeping the whole session open until its requests are answered would add failover, but reports would then follow a token that the application takes after `close()`.

**Cost.** `MulberryClient.close` takes up to 5 s if requests are unanswered and the node hangs.

**Test.** `MulberryClientTest.theNodeGetsEveryRequestThatPrecedesAClose` and `CancelAdmissionTest.cancelOutsideTheRouteIsSentAlthoughALogoutFollowsAtOnce`.
