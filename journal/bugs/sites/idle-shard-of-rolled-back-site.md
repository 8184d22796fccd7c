# A rolled-back site filled on its idle shards

**Found.** An independent tester (a model) started a site on a backup. A shard that had been idle since passed its check and
filled. On the current disks, that shard was then the rolled-back one.

**Cause.** Each shard decided alone. A verdict was also forgotten while the other site changed its leader.

**Fix.** A restarted shard logs events only once every shard of its site has passed (`SiteRollbackCheck`). A verdict stands until
the next answer.

Two more gaps of the check have their own files: [lost events that reached no other site](undetected-site-rollback.md), and [a cut link](restart-during-link-cut.md).

**Test.** `SiteRollbackScenarioTest`.

**Cost.** After a restart of a whole site, one shard without a leader keeps all others from filling. They accept cancels.
