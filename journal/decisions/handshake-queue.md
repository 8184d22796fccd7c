# How thousands of sessions reconnect together

**Problem.** After a site restarted, most TLS handshakes were computed for clients that had already timed out. In release 0.6.0, 16,670 sessions needed 25 s and
25,800 handshakes failed. The same waste kept [an overload](../bugs/cancels/overload-sustains-itself.md) alive.

**Method.** `testbed/measure-reconnections DIRECTORY 51000` restarts nine nodes under a light load from six generators, and samples the nodes' metrics. Each session has a
standby, so there are twice as many connections. Nodes and clients shared 16 CPUs with other work, at a load average of 40 to 120, and the nodes had no warm-up. Each row is one run.
The time runs from the first sample with a connection to the first with 99% of the sessions, and samples are 3 to 9 s apart.

| Build | Sessions | Time | Failed handshakes | Per session |
|---|---|---|---|---|
| Before | 32,421 | 54 s | 128,551 | 4.0 |
| A queue in the node; no second handshake for 2 s after a site was down | 32,421 | 33 s | 72,544 | 2.2 |
| And the node accepts 256 at a time; a client loop runs at most 64 attempts per node, oldest first | 50,517 | 46 s | 80,713 | 1.6 |
| The same, at a tenth of the size | 5,050 | 8 s | 359 | 0.07 |
| **The client starts its newest attempt first** | 50,517 | 41 s | 12,174 | 0.24 |

The nodes' resident memory grew by about 0.7 GB over the reconnection of 84,000 connections, and the one run at a tenth of the size by 0.1 GB. In the last row the rate was
about 2,000 sessions a second once the nodes had compiled their code, which is what those CPUs could do.

## The design

- **`HandshakeQueue`** holds accepted connections without reading them, and starts eight per iteration. Peers and handshakes in progress therefore do not wait behind new
  ones. It drops a connection whose client has left, or that has waited 4 s, before any cryptography. It bounds no concurrency, so silent connections cannot fill it.
  At an [overloaded](../bugs/cancels/overload-sustains-itself.md#the-remaining-causes) node it starts one every 20 ms.
- **`HandshakeLimiter`** bounds a client loop's attempts for each node, so that a node that does not answer delays no attempt to another.
- **`SiteLinks`** opens no second link for 2 s once every node has failed, unless a cancel is waiting.

## Wrong guesses

- **That the node was the place.** Its queue never dropped a connection in these runs. The clients, with 4,000 sessions on each thread, were the ones that finished too late.
  Fifty thousand separate client processes would put the queue in the node, and that was not run.
- **That first come, first served is enough in the client.** A link's timeout includes its wait, so the oldest attempt started just before it expired, and the limit alone
  saved little. The node can keep that order, because it drops an entry 6 s before its client would.
