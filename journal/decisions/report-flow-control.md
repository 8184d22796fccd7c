# Flow control for reports

## Problem

The FIX rehearsal failed: the gateway logged the dealer out during a replay of about 105,000 fills. A node replays over a million
reports a second, and the gateway translates a few tens of thousands. A fill from another site takes two steps, and the queue
between them held 200,000. Nodes did pause a stream whose socket was full, but the client library always read its socket. Any
listener that hands reports to another thread had the same problem.

## Options

| Option | Result |
|---|---|
| A larger queue | It only moves the limit |
| Stop reading the socket | Rejected on paper. A queued fill can wait for an instrument lookup, whose answer is then behind the unread reports: a deadlock. Heartbeat echoes stop too, so failover would have to be suspended |
| A pause message | Rejected on paper. The socket buffers can hold 100,000 reports when it arrives |
| **A byte limit that the client moves as a window** | Chosen. At most one window and one replay page follow a pause |

The limit counts bytes, not reports, because both ends know that number without agreeing on which reports were repeats.

The gateway chains it. Report steps wait while 2 MiB of output are unsent, and a backlog of them also while the database lags.
At 10,000 queued steps the window stops. The client's own messages get the same treatment from TCP. The old capacity remains for
nodes of 0.2.0, which ignore the limit.

## Results

The rehearsal passed with a replay of 128,798 fills. A test now buys and replays 200,000 in 7 s.

A window of 1 MiB slows a native replay of a million fills from 0.53 to 1.8 s. The likely cause is that all 64 shards read a page whenever
the window opens, and those that no longer fit are dropped. That is still ten times what the FIX gateway consumes, so pages were not
rationed, and the window is off unless a session asks for it.
