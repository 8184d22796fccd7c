# Each checkpoint of a leader restarted its follower's snapshot download

**Found by** an independent reviewer (a model), in simulator seed 5,298 on e95b352e, which missed the progress limit.

**Symptom.** A follower waited for a snapshot for 23 s. Print statements in `SnapshotFetcher` showed hundreds of restarts, mostly after 5 to 40 of 78 KB. Its download finished only when the load had
fallen, and only then did it start to copy history. Under a steady load it would never have finished.

**Cause.** The leader read each chunk from its current file, and the follower starts again when the snapshot's id changes. So a download had to fit between two checkpoints. A busy node serves
16 MB/s, all groups of a loop share the log that makes checkpoints due, and a second follower's request forces one too.

**Wrong guess.** That the follower installed one snapshot after another, each already behind the leader's retained entries. It installed none in those 17 s.

| Option | Verdict |
|---|---|
| Postpone checkpoints during a transfer | The log would fill up, so a slow follower could stop orders |
| Copy the file for each transfer | More writes on the disk of the commits |
| **Keep the file open for each peer** | Chosen. The wire format stays |

**Fix.** `OutgoingSnapshots` keeps the file of each transfer open, and the store does not recycle a file meanwhile. A transfer that reads nothing between two checkpoints ends, and so does any
on a disk without space for four more snapshots.

**Evidence.** A diagnostic build that kept files only after the heal was identical until 78.68 s, and passed with the same limit.

**Test.** `OutgoingSnapshotsTest`.

**Cost.** One replaced snapshot per fetching peer stays on the disk. Freeing it can delay commits, as [recycling](../../measurements/background-write-pacing.md) otherwise avoids; that was not measured.

**Left.** Memory bounds the entries that a leader keeps. A shard that logs more than that during every transfer keeps its follower fetching until the load falls.
