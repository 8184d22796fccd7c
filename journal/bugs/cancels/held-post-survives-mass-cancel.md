# A post that waited in a node survived its session's mass cancel

**Found by** an independent tester (a model). A post waited for its cursor, the mass cancel behind it was accepted, and the node was killed.
The client resent the post, and it traded.

**Cause.** The gateway created the withdrawal only when the post left the held queue. For a post that the leader refused, the withdrawal followed the
mass cancel, and the acceptance did not wait for it.

**Fix.** The withdrawals of a session's held requests are queued ahead of its mass cancel. `MassCancelAccepted` waits for every withdrawal that
is created while the mass cancel is unanswered.

**Test.** `MassCancelAcceptanceTest`. **Cost.** One more commit before the acceptance if the leader refused a request just ahead of the mass cancel.
