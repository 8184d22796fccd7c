# The path between a session and a shard

## Problem

A client holds one connection to any node, and its requests go to 64 leaders. Its reports, including a dealer's fills from
three sites, must arrive without gap or repeat through leader changes, gateway failures and slow reads. The transport
between loops may drop, duplicate and reorder.

## Decisions

**One ordered subscription per gateway loop and shard, with no retransmission.** Any gap ends it, and the next one replays
from history and resends the commands in flight. Retransmission would have been a second recovery path beside the one that
a leader change needs anyway, for a case that TCP makes rare. The cost is poor throughput on a link that really reorders.

**One way into the live feed.** The first sketch had three: add an account at the present, resubscribe from a cursor, and
replay one session while buffering its live events. All became a replay whose last page adds the accounts to the filter,
inside the ordered channel. No live event is ever buffered for a session. A slow reader came free with that: its stream
drops back to replay instead of being disconnected. Sessions with a similar lag share one scan of history.

**Cumulative acknowledgement instead of a request table.** Answers travel in the report stream, so the gateway only needs
to know when it may forget a command. A ring indexed by command number replaces a hash table per request.

**Outcomes by position, not by request id.** Matching the engine's refusals to commands by (account, request id) was
rejected on paper: with two copies in flight through two gateways, the copy that ran could be reported as refused. The
engine now marks the end of each client command, and the leader pops a queue. For the same reason a resent command is
never refused for overload or disk space before the engine has checked it for a duplicate.

**A duplicate's answer is read from history**, from the index of its first event, so the replicated table holds no answers.
A resend after a failover needs no read, because the session's stream has not passed that event yet.

**An id reused on another instrument is a new request.** Shards cannot see each other's ids. Rejecting reuse within a shard,
or within a connection, would have made the result depend on placement or on a reconnect.

**Cancel-on-disconnect is timed by the leader.** Gateways watching each other was rejected: a site-wide power cut forgets
who asked, and a node that returns from a partition cancels the postings of a dealer who has long since reconnected.

**Book subscriptions are polled** by the gateway, once per book for all its sessions. Pushing would add work to each order
on the hot shard, and state to rebuild at each election.
