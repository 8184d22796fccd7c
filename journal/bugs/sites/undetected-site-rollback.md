# A restored site sold its share twice

**Replaced.** [Verified disks](../../decisions/verified-disks.md) removed this bug's cause, and the start counts with it. The rest describes release 0.6.0.

**Found by** an independent tester (a model). A site was backed up, filled while it was cut off, and was restored. The rollback check passed, and the quantity could be sold again.

**Cause.** The check compared only events, and none that the backup lacked had left the site.

**A wrong guess.** We first called this unfixable, since the disks equal those after a power loss at the time of the backup. That holds only if
the site has left no trace elsewhere since, and it can be made to leave one.

**Fix.**
- A site that starts as a whole fills only after the other sites have imported its raised start count (`SiteStartRecorder`). That exposes every backup of a stopped site,
  and every backup from before a restart. A site never imports its own count, which would erase the evidence. It raises the count only after all
  shards have passed, because otherwise a refused start on a backup would outdate the current disks.
- An idle site logs a marker event about every five minutes (`IdleLogMarker`). That exposes a nightly snapshot of a running site.

**Failed attempts.** Both were built and run in the simulator. Each broke a more common case, which now has a test.

| Attempt | Result |
|---|---|
| A marker every second, to shorten the idle five minutes | Backups of an idle cluster's three sites, taken 3 s apart, no longer restored. Sites a and b both counted as rolled back, and two sites cannot be retired (`idleClusterStartsOnBackupsThatWereTakenSecondsApart`). The check sees only that a marker is missing, so every interval trades one case for the other |
| A site that stopped while it was cut off counts as rolled back | A site that lost power during a cut filled nothing after the heal, with intact disks (`siteThatLosesPowerDuringACutFillsAfterTheHeal`) |

**Rejected on paper.**

| Option | Why not |
|---|---|
| The Raft term in heartbeats as the count | Elections on the backup raise it again, and the other sites forget it at a failover |
| Inode numbers or change times, as evidence outside the copied bytes | A volume snapshot restores them too, and a site that is moved to new disks after a crash changes them without losing anything |
| A client's resume token beyond the log's end | Tokens are not signed, so any client could stop a site. Signing them would not close the gap: the site cannot wait for a client that may not exist, and another can buy first |

**What remains, and why.** Take two runs in which site c is cut off at or before time T. In the first, c loses power at T. In the second, its volumes are snapshotted at T,
it fills, and the snapshots are restored. When c starts, every disk and message of the cluster is the same in both, and so are the files' inode numbers and times. The buyer need not reconnect. It must fill in the first run, so it does in the second. The only
ways out are to stop a cut-off site from filling, or to need an operator after every power loss of a site.

**Tests.** `SiteRollbackScenarioTest`. `backupFromJustBeforeACutIsDetectedAlthoughNoLostEventReachedAnotherSite` is the second run, and is expected to fail.

**Cost.** A start of a whole site takes about three more round trips, and needs the control leader of every site that is not retired. One setting per start, which release 0.5.0
stores but does not report. A few events per five idle minutes.
