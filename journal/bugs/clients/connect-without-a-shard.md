# A session that connected while a shard was down missed its reports

**Found by** an independent tester (a model), by reading. `StreamStartScenarioTest` then showed it in four ways: without a further fault, after a
reconnection, after a move to another site, and after a restart from a stored token.

**Symptom.** `connect` completed after 2 s without the shard. Another site filled the dealer's posting, and the session never got that report.

**Cause.** A stream without a cursor started at the present, which the leader named whenever it was first reached.

| Option | Result |
|---|---|
| `connect` waits for every shard | A dealer could not cancel anything while one shard is down |
| A late stream replays the account's whole history | Repeats fills that the application has booked, and takes minutes |
| Start from the gateway's last cursor of the shard | A node that started during the outage has none, and an old one repeats much |
| Always start at the logon's timestamp | Every logon searches 64 histories, and gets reports from before it whenever clocks differ |
| **Start at the present only within 1 s of the first subscription, and otherwise at its timestamp** | Chosen |

**Fix.** The library sends the reference time of its first subscription with each later one, and keeps it in its token until all streams have started.
The gateway applies the 1 s when the leader's answer arrives, not when it asks, because a paused leader names a later present. An event after
`connect` is stamped at least 1.5 s after that time, so no clock within the limits can hide it. A client that sends no time gets that of its
subscription, which protects the library of 0.6.0 for one connection.

**Cost.** A late stream can begin with reports from up to 1 s before the logon. A token with an unstarted stream has a suffix that earlier libraries refuse.
