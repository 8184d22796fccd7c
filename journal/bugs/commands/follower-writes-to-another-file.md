# A follower truncated another export, or wrote to an unlinked file

**Found by** two independent testers (models).

**Symptoms.** A followed file was moved without its `.token`, an ordinary `trades export` took the name, and the restarted follower cut that export from 550 rows to 50.
When an editor renamed a copy over the file, the running follower wrote on to the old inode. After a truncation it wrote behind a hole of zeros.

**Cause.** Nothing tied the checkpoint or the open descriptor to the file of that name. The [earlier fix](follower-truncated-export.md) recognized only exports of the history, by their range rows.

**Fix.**

- The checkpoint has a checksum of the last 64 KiB that it covers (format 3).
- A restart removes only what a crash can leave: a partial row, or zeros. Any other line refuses the file. This and a check for a row boundary also protect checkpoints of formats 1 and 2.
- A checkpoint that covers only the header fits any export of trades, so `trades export` refuses a name that has a checkpoint.
- Each write and checkpoint compares the path's inode and size with the follower's own, and exits with 1 if they differ.

| Option | Problem |
|---|---|
| Store the inode in the checkpoint | A file and its token could no longer be copied to another host, and inodes are reused |
| A checksum of the whole file | A restart would read all of it |
| Reopen a replaced file and continue | The copy can lack rows that were written while it was made. A restart checks that, so a service manager gets the same result |

**Cost.** Six `stat` calls and two small reads per batch. Release 0.7.0 cannot continue a file that has a checkpoint of format 3.

**Tests.** `FollowedFileTest.refusesAnotherFileBesideItsCheckpoint`, `failsInsteadOfWritingToAFileThatAnotherProgramHasChanged` and `anExportOfTradesDoesNotTakeTheNameOfAFollowedFile`.
