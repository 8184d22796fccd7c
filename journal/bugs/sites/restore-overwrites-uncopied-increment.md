# A restore overwrote an increment whose manifest had not been copied yet

Found by a model that tested the feature before its release. A copy of a backup that stops early lacks the last manifest, because `manifests/` sorts after the increments.
`backup verify` refused it. But `restore` printed "The backup is intact", restored the increment before, and wrote its own files over the last one's.

**Cause.** An increment without a manifest counted as a failed command, which the next one replaces. That is right for a backup, which reads the events again, but a restore has no other source.

**Fix.** `restore` refuses, and names the directory to move away if the command really was interrupted.

**Test.** `BackupCommandTest`.
