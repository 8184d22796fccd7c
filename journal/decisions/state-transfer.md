# Checkpoints, state transfer and history repair

## Problem

A replica has three things on disk: its records in the shared write-ahead log, a snapshot, and history files. Any of them
can be missing, old or damaged, and the history can be a thousand times larger than the snapshot.

## Options

1. **One transfer that sends snapshot and history together.** A damaged history block would then discard a good log and
   snapshot, and count as a lost disk in the restart rule. Rejected before it was built.
2. **Install the snapshot, and fetch the history afterwards.** Redundancy returns sooner. But Raft would count the replica
   as a full copy, and an operator who replaces three disks in a row would lose history. Rejected at first, and
   [later built](snapshot-first-recovery.md) for empty replicas.
3. **Two independent fetchers and one condition.** Chosen. All replicas derive the same events, so the history files may be
   ahead of or behind the state machine: an event that is already there is skipped, and a missing one is fetched. A fetched
   snapshot is installed only when the history has reached it. Damage found at start, damage found by a later read, a
   wiped disk and a new member all take this one path.

The replica that lacks state pulls it in 128 KiB pieces, four shards per loop at a time. The round trip
paces the transfer.

Every node has a replica object for every group, idle until it is a member. That removed the creation and deletion of
replicas at run time, and the question of how a wiped node learns which groups it belongs to.

## What failed

- **Checkpoint livelock (simulator seed 257).** A checkpoint writes the unapplied entries again. With an uncommitted
  suffix of half the log, its own bytes made the next checkpoint due at once: 11,000 checkpoints, a log that stayed full,
  and a vote that could never be written. The spacing now counts from the end of a checkpoint's records, and a vote is
  never refused.
- **Repaired history was not synced (1 simulator seed in 20,000).** A replica reported that it had caught up as soon as the
  fetched events were appended. The operator wiped the next disk, the first replica lost power, and the range was gone from
  the site. Fetched events now count only when durable. The first version of that fix went in without a simulator run, and
  crashed every repairing node: during the sync it asked for events although none were missing.
- **A damaged snapshot stayed on disk** when the replica recovered from its log, so every later start counted as a lost
  disk. Requesting a checkpoint left the same gap until it finished; the file is now deleted at start.
- **Leader announcements counted as malformed.** They share a schema with state transfer. The simulator's coverage
  counts showed 1,300 "malformed" messages per seed on healthy nodes.

## Rebuilds under load

- **A wiped node reported ready too early.** On VMs it did so while it was still fetching the hot shard. Readiness covered only members,
  and a replica without a log does not know that it is one. It now goes by what the voters told it. The simulator had missed this
  because its fault model asked the leaders instead of trusting readiness.
- **One page per round trip** copied the hot shard at 90 pages/s on VMs at 150,000 orders/s, about twice as fast as it grew. With eight
  pages in flight the last shard came at about 520 pages/s. The sender now keeps a cursor per peer.
- **On one host, the test bed itself caused the delay.** A restarted node started its JVM on the CPUs of the other nodes' log writers. On
  its own CPUs, the worst second's p99 during 17 s of a rebuild at 100,000 orders/s fell from 27 to 11 ms, one run each. Deleting its files
  stalled all three sites in the second run, to a p99 of 87 ms, so a wipe now renames them. The one later run was too noisy to show that gain.

## Failure detection

We considered one failure detector per peer. Each group has its own election timer instead, with heartbeats on a common
50 ms grid, so that a loop makes one write per peer per tick. A connection reset starts all elections at once. A timer
per group also notices one stalled loop on a node whose other loops still answer.
