# A rolled-back site filled on its idle shards

**Found.** An independent tester (a model) started a site on a backup. A shard that had been idle since passed its check and
filled. On the current disks, that shard was then the rolled-back one.

**Cause.** Each shard decided alone. A verdict was also forgotten while the other site changed its leader.

**Fix.** A restarted shard logs events only once every shard of its site has passed (`SiteRollbackCheck`). A verdict stands until
the next answer.

**Not fixable.** If no lost event had reached another site, every disk in the cluster is exactly as after a power loss at the time
of the backup. Only refusing every restart of a whole site would catch that.

**Open.** The check needs a direct link to both other sites, which a second tester showed. The third site's own view is no
substitute: the other may hold events that it lacks. Relaying the answer needs a new message between sites, which was not
attempted.

**Test.** `SiteRollbackScenarioTest`, in which the last two cases are expected to fail.

**Cost.** After a restart of a whole site, one shard without a leader keeps all others from filling. They accept cancels.
