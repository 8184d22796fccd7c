# Old disks that counted as verified

An independent tester (a model) found these four on the day of [the start rule](../../decisions/verified-disks.md). Each sold 1,800 of a posting
of 900 in one site of three real processes, and the first three needed no attestation. In each, the record proved less than the rule took it for.

## An old snapshot beside the current log

Only `snapshots/` was restored, after two more checkpoints. The log had its lineage and every batch, but had released the entries after the old
snapshot. Replay skips entries that do not continue a log, so all three replicas looked intact. `status` said "No problems".

The record now holds the index of each group's snapshot, and a lower one at a start is a lost log. Two other options were weighed:

| Option | Why not |
|---|---|
| Count skipped entries as damage | An idle group has only its hard state after a checkpoint, and an installed snapshot rightly supersedes entries |
| Log the snapshot's index as a Raft record | It would also work after a reboot, but there the disk is unverified anyway. It adds a write that must precede each release |

Test: `PartialRestoreScenarioTest`.

## Bootstrapped nodes beside a restored one

a1 was restored from a backup and rebooted, and a2 and a3 were bootstrapped, as an operator with one backup might do. They adopted a1's
identity, were a verified majority, and elected the backup.

A bootstrap now counts only while no voter's log shows a leader, and otherwise as an empty disk. The first fix tested only for a term of 1.
It failed all three searches of `RandomFaultTest` (seeds 19, 28 and 126): a true founder that misses the first election looks the same, and its group
then waited for an operator after one lost disk. But every founder answers the first survey. So the second round of a survey that finds
the group new now carries a flag, which makes each bootstrap a verified disk before any leader exists. It adds no message and no write.

Tests: `StartRuleScenarioTest.bootstrappedMajorityCountsAsEmptyBesideARestoredDisk` and `RestartRuleTest.founderThatMissedTheFirstElectionCountsAsVerified`.

## A record left in an earlier runtime directory

The site was stopped and copied, got a `runtime_directory`, was attested and traded. Then its data and its cluster file were rolled back. The old
record still matched the copy exactly.

A data directory now names the runtime directory of its last start, and the record moves with it. That replaces the special case for
`/dev/shm` and `/run/mulberry`, and saves the attestation. A process cannot reach the record of another user or container, so the manual says to delete it.
A runtime directory inside the data directory was refused only in the cluster file. It is now refused from the environment and through a link too.

Test: `RuntimeDirectoryTest`.

## A copy that was restored twice

The first restore was recognized, and began a new lineage. At the second, the host no longer knew the copy's lineage, so `status` advised
`site attest`, which accepted it. That attestation is false, but the host had had the proof. The record now keeps the last batch numbers of
earlier lineages. They also expose a backup after a start on an empty directory, or after a reboot and one start on the current disk.

Test: `ContinuityRecordTest`.

## What held

Restores of only `wal/` or only `history/` sold nothing twice. Nor did a power loss with a rotated operator secret, in sites of one and five nodes.
Kills at random moments, also during starts and with a rebooted minority, needed no command and lost no accepted fill: 17 rounds in a group of three
with `log_io_uring`, and 8 in a group of five. Nor did 12 kills of a whole site of five nodes during removals and additions, or a minority on copies that were taken while it ran.

Two simulator seeds had left a recovered follower without its history, 20 s after the heal. The start rule was suspected, but the follower was copying about 2.5 MB that floods of
mass cancels had written, through scaled-down buffers, at a steady 0.1 and 0.3 MB/s. With a longer limit, for the diagnosis only, both seeds passed, 9 and 5 s later.
