# Our own replicated log, not a library

## Problem

A site needs 64 replicated logs that commit 50,000 orders/s, plus imports, with fsync on a majority and p99 under 5 ms.
Writing Raft is a known way to get it wrong, so the Java libraries were measured first.

## Options

Three replica JVMs on one 32-vCPU VM with one disk, 64-byte commands, fsync on, no TLS, 50,000 commands/s from an open-loop
generator. Each row is one run unless it gives a range, and p99 varied about twofold between identical runs.

| Library | Groups | p99 ms | Cores |
|---|---|---|---|
| SOFAJRaft 1.4.1 | 1 | 8.1 | 5.7 |
| SOFAJRaft 1.4.1 | 64 | 64 | 23 |
| SOFAJRaft 1.4.1, fsync **off** | 64 | 13 | 27 |
| Apache Ratis 3.2.1 | 64 | 5,964 (backlog never drained) | 26 |
| Aeron Cluster 1.49.3, busy spin | 1 | 4.8 to 7.5 | 14 |
| Aeron Cluster 1.49.3, backoff | 1 | 2.6 to 5.0 (76 to 83 at 150,000/s) | 8 |

The disk explains part of it. With no replication at all, 64 writers that each sync their own pre-written file have a p99 of
6.7 ms, and 9 writers 1.5 ms. So all groups of a node must share one log, which none of these configurations does. That
SOFAJRaft misses even without fsync shows the other part: about 3,300 threads, at about 45 µs per wake-up.

One Aeron Cluster for all shards was the real alternative. It needed 0.8 s to fail over (2.9 s in one run of four), has no
encryption in its open-source edition, and applies everything on one thread. No library could run inside a deterministic
simulator or take our [restart rule](restart-rule.md) without changes.

## Choice

Our own Raft, with no I/O, threads or clock. Where it departs from the usual implementation:

- **Entries stay in memory, and the log on disk is read only at start.** A follower that is further behind than the retained
  entries fetches a snapshot. This removes the whole read path and its index from the shared log.
- **One entry format in memory, on the wire and on disk**, and replay uses the follower's merge rule. Obsolete records,
  repeated records and gaps after damage then need no code of their own.
- **No retransmission timers.** A heartbeat names the last entry sent, so it finds any loss.
- **Ranked elections instead of random timeouts.** With a 0.1 ms network and 0.5 ms syncs in virtual time, the worst of 100
  failovers stays under 30 ms after a kill and 305 ms after silence, and a transfer under 4 ms.

A batch costs one message to each follower and one back, and allocates nothing. Tests assert both.

## What went wrong

- A leader that could send but not hear was replaced only after 402 ms, because it counted one heartbeat too many before
  resigning.
- The random fault test passed its first 70,000 seeds, which said little. Of 17 one-line bugs planted by editing the code,
  2,000 seeds caught 10, and the scripted tests 3 more. Three survivors (no term adopted at recovery, no vote blocked, an
  earlier term's entry committed directly) each got a scripted test. The fourth changed a redundant check, now deleted.
- The random test demands only that *members* converge. A whole-node scenario found that a replica which learned of its
  removal at second hand went idle without ever dropping its state, so its node never reported ready.
