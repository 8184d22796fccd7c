# The audit passed an upgrade during which a site imported nothing

**Found by** an independent tester (a model). `audit/run --upgrade-from` passed on a commit that had
[that bug](../bugs/upgrades/upgraded-site-imports-nothing.md).

**Cause.** The audit demanded convergence only at the end, when all sites run one release. Until then the bug looked like a partition.

**Fix.** The rule `SITES_IMPORT_DURING_UPGRADE`: in each shard, the first and the last site to be upgraded must acknowledge the first
event that the other logs while their releases differ, before that period ends. Events of its last 30 s are exempt, because links are cut.

**Test.** `UpgradeCheckTest`.

**Cost.** Nothing.
