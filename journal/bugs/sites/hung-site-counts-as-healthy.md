# A site whose storage hung counted as healthy

**Found by.** An independent tester (a model).

**Symptom.** 20 s after all disks of site b had hung, the other sites had not fenced it, gave it a third of each new posting, filled its
postings despite their suspension timeout, and refused to retire it.

**Cause.** Followers with hung disks still answer Raft's heartbeats, so the leader stayed, and told the other sites that it could log
events.

**Fix.** A leader that has applied none of its proposals for 1 s reports its site as silent, as one without a valid clock does. The other
sites' `status` at first called that a backlog that ends by itself, and now names both causes.

**Test.** `StorageFaultScenarioTest.siteWhoseDisksAllHangCountsAsPartitioned`.

**Cost.** A stall of over 3 s now moves that site's reserve to the others. An idle shard notices the hang only at its next proposal.
