# Moving a thousand sessions off a failed node

[failure-detection.md](failure-detection.md) and [direct-to-leader.md](direct-to-leader.md) continue this entry, and revise its choices.

## Problem

Each node serves about 1,000 sessions. The targets for a request in flight are 150 ms if its node is killed and 400 ms if it
hangs.

## Measurements

One site of three nodes on a shared 32-core host that other jobs were also using, 3,000 sessions on two client threads, and
15,000 IOC orders/s on an empty book. Each figure is one run: the worst latency of any request of a session that moved.

| Configuration | Kill, ms | Pause, ms |
|---|---|---|
| Reconnect with a TLS handshake, timeout 200 ms | 599 | 524 |
| Standby connection, timeout 200 ms (the default) | 334, 356 | 314, 1,130 |
| Standby connection, timeout 60 ms | 167 | 114 |

Earlier runs without scheduling priority gave 1,123 and 921 for the first row, and 644 and 1,141 for the second.

The standby saves 200 to 250 ms. It costs a second socket and one heartbeat every 10 s.

**Wrong guess:** we expected a kill to be the easy case, because its sockets reset. The first session moved after more than
200 ms, and most moved on the timeout before their reset came. The killed process took over 700 ms to exit. A kill is a pause,
and the timeout decides both.

The default still misses the kill target, on purpose. With the host saturated at 150,000 orders/s and a node killed, 60 ms gave a
fill p99 of 1,111 ms against 713 ms (one run each). Every failover costs the site a report replay, so failing over on slowness
feeds the slowness. We had seen that keep a cluster overloaded at 200 ms too. Hence three rules: a session moves only if the
standby answered during the silence; a slow heartbeat on either connection raises the timeout to eight round trips; and each
failover raises it fourfold.

## A livelock in the client

The session scanned all unanswered requests every 100 ms. At three times capacity it had 300,000, the scans took longer than their
interval, and it stopped reading answers. Rejected requests now have their own list, and the expiry scan starts only after a
whole timeout.

## Sending straight to the shard's leader

Three 4-core VMs and a client VM, 30 sessions, 20,000 IOC orders/s on an empty book, six alternating pairs of runs. "Direct" gave
each order to a session on its shard's leader, found with `getShardLeaders`.

| Route | p50, ms | p99, ms |
|---|---|---|
| Any node | 11.3, 12.4, 12.9, 14.3, 21.1, 14.4 | 32.9, 24.5, 25.3, 30.6, 59.9, 33.5 |
| Direct | 7.7, 9.4, 10.4, 8.7, 12.9, 10.0 | 18.6, 21.9, 22.5, 19.4, 45.8, 34.7 |

On that slow network the median falls by 20 to 40%. The library does not route by itself: every account would need an active
connection and a report stream on every node. An application with few accounts can open one session per node. Each of them then
receives all of the account's reports, so it must book from one only.

## On a lossy network

On VMs that retransmitted 3 to 4% of their segments, thousands of 9,400 sessions failed over in 15 s. A lost segment is 200 ms of
silence, the standby answers meanwhile, and the timeout was 80 ms. The raised timeout also fell straight back to 80 ms after 10 s,
whatever the network was doing. `LossyNetworkTest` reproduces this in virtual time.

| Version | One retransmission per second, for 10 minutes | Then a paused node holds the session for |
|---|---|---|
| 80 ms, fourfold for 10 s after a failover | 55 moves | Over 400 ms |
| The same, with a longer back-off each time, and 200 ms more while the node serves another session of the thread | Under 9 moves | Under 400 ms |
| 260 ms, raised only by two slow heartbeats in a row or a second failover (kept) | None | Under 400 ms |

The second version kept 80 ms because a kill was silence. Once a killed node [closed its sockets at once](failure-detection.md),
a short timeout gained nothing: a paused node's shards need 275 ms to elect. It also did nothing for a process with one session.

## A stall in one direction

An audit on VMs answered 90 cancels 5.7 to 8.1 s late at a site that was recovering from a power loss. We first blamed the recovery: a
report stream that had not started, a cold leader applying its log, and saturated gateways. All three guesses were wrong, and the same
faults on one host delayed no cancel by over 1.4 s.

The counts pointed at one session. A trader sent 47 cancels a second. The orders before those cancels had run, although a gateway
expires a waiting order after 2 s, so they had not reached it. And one node alone had shed 9,545 requests as overloaded, as it does when it
drains a full socket. That one TCP connection stalled towards the node is an inference, because no packets were captured. But the library
could not have left such a connection: any input ended its silence, and fills kept arriving. A proxy that stalls that direction
reproduced the symptom, with 79 cancels 5 to 8.5 s late.

| Attempt | Result |
|---|---|
| `TCP_USER_TIMEOUT` | Rejected on paper: it misses a stalled proxy, and closes the connection without asking the standby |
| Other input stops counting 500 ms after an unanswered request, except for reads of 8 KiB, which suggest a backlog | The trader moved. A dealer with 20,000 fills/s always has such reads, and 2,117 of its cancels were late |
| 1.5 s, whatever the size of the reads (kept) | A listener that is that far behind is moved too, which costs a replay |

The review found the same kind of fault between nodes. With only the path from a gateway to one leader cut, the other shards' answers
kept the session there for the whole cut. The gateway now logs out a session whose cancel has waited for 2 s. The first version did so
for ever when a shard had no leader at all, and kept every closed session in memory with its copy of the cancel. Relaying through a third
node would serve orders too, which are still refused there, but needs a new message.

One audit run stalled a connection while its standby's node was paused, and a cancel took 4.7 s. The session would have tried the third
node only after 10 s. It now does after 3 s; a shorter timeout would turn a pause of the whole site into thousands of handshakes.

## Cancels 4 s late at a recovering site

That timeout counted only an unanswered heartbeat, so a standby that hung before its logon still cost 10 s. It now counts any silence.
The first version of that fed an overload: with 9,400 sessions in a generator that got one core, a profile showed over a third of its time in handshakes
and in replacing standbys. The timeout now doubles with each replacement, and applies only while the session has an active connection.

Another audit delayed 229 cancels by up to 4.0 s. A trader sent 47 a second, so that is again one session. The audit counts a delay only
while the shard answers other requests, which rules out elections. The logout of sessions with overdue cancels would have hit a whole gateway. But a slow recovery raises the
failover timeout to 2 s for ten seconds or more, and that was added to the 1.5 s above. Against `FakeSite`, one pause of 500 ms and then a stall in one
direction delayed a cancel by 3,500 ms. The increase of the timeout is now taken off the 1.5 s, which gives 2,060 ms. That the audit's session met this
is an inference, because its record was not kept. A stall while the standby hangs too can still take 4.7 s.
One audit with `site-restart.csv` and stalls, at 4,000 requests/s on one host, then delayed no cancel by more than 1.25 s.

## A cancel 8.4 s late with groups of five

Its session had just moved to a site with a wrong clock and two restarting nodes, and the record was not kept. `CancelDelayTest` moves 15 sessions into that
situation, with seven faults of the two nodes. These are the worst latencies of 12 seeds before any fix:

| Fault of both nodes | Latency | Cause |
|---|---|---|
| Restart, power loss or an empty disk | 59 ms | |
| Isolation, or a cut of their input | 783 ms | |
| Pause | 10,008 ms | Both of a session's connections hung before their logons, and a silent spare was replaced only beside an active connection. With groups of three, two hung nodes leave no leader, which had hidden this |
| A cut of their output | Over 20 s | The nodes still heard leaders' announcements, and so kept echoing heartbeats |

A session that holds a cancel now replaces that spare after 1 s, and only a leader's feed counts as contact. Every case takes under 3.5 s. The audit starts
counting up to 2 s after a cancel was sent, so 10 s fits its 8.4 s. That its restarting nodes were slow to log on is an inference.

## A kill at the peak

One unchecked run at 150,000 orders/s killed a node of a site that was not the hot one. The sessions and leaders had moved within
one sample of 500 ms, without a read of history. The p99 of the following seconds was 182, 121, 38, 23, 12 and 3.5 ms. Each remaining gateway loop went
from 30,000 to 45,000 requests/s and was saturated, with 56% of its samples in the kernel and 11% in TLS; the shard loops were 57 to 90% busy.
So the earlier suspect, the new leaders' backlog, is not the lasting cause. A loop serves about 46,000 requests/s over thousands of
connections, and the hot site needs more than twice that. No function in the profile was worth removing, and the host has no CPU for a second loop.
