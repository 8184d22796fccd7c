# A restore from the last surviving site lost confirmed fills that the site held

Found by a model that tested the feature before its release. Site c is lost, and a and b go on confirming each other's fills. Then b is lost before c was retired.
The manual said to take `backup --partial` at a and restore. That backup ended at the loss of c, although a's disks had every later confirmed fill, and the restore then emptied them.

**Cause.** A backup could copy only the stable history, which does not advance while any site is unreachable.

**Fix.** `backup --unstable` ends each log at the site's committed position. Those logs are causally complete, so the restore is unchanged. The digest still covers the stable part, and the running hashes the rest.
It is not the default of `--partial`: the site may be the one that is lost later, and no other could then continue the directory.

**Test.** `BackupScenarioTest`. One simulator seed in twelve restores such a copy.
