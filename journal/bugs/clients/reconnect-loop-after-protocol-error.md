# A repeated protocol error caused thousands of logons per second

**Found by** an independent tester (a model), in the counts of an upgrade audit: 563,798 logons, against about 2,800 in other runs.

**Cause.** That unreleased client could not decode the `RequestStatus` of 0.5.0. It closed the connection, logged on again and resent
the query. Any frame resets the failure count, so the backoff never began. The decoding has been fixed separately, but any error that
follows each logon had the same effect.

**Wrong guess.** That the audit's recorder reopened sessions in a loop.

**Fix.** When the active connection ends for a reason that is not transient, the next one opens after the longest backoff.

**Test.** `ReconnectBackoffTest`, which counted 1,001 connections in 3 s.

**Cost.** After such an error, a session without a standby connection is disconnected for 320 to 640 ms.
