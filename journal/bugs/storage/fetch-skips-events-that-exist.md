# The fetch skipped events that another node or site had

**Found by** an independent tester (a model).

**Symptom.** A link cut of 12 s made a replacement skip 266,176 events for good. With a retention period on one node of three, two disk replacements left 50 of 100 fills readable.
`status` reported no problem in either case.

**Cause.** One source's "expired" was enough. A new replica skipped at the first such answer, and a replacement after four rounds among the sources that were connected.
Neither looked at its own retention period. A node that returned after a long outage even archived all its own segments.

**Fix.**

- A node without a retention period never skips. At its start, a prefix that its archive does not have becomes a gap again, which repairs the directories of 0.7.0.
- A node with a period skips only what no member retains, by every member's [answer](../../decisions/history-coverage.md). Unless it is a new replica of a site that has the archive,
  every member and every site that is not retired must have refused too. Silence counts for nothing.
- Original sites fetch from the other sites as well. A follower does so only for events that its leader has archived.
- `status` names a range that every source refuses. The requests then slow down to one round in 5 s.

The request index omits the ids of expired events, so its files for a reopened prefix are deleted. That also covers a damaged `start` file.

A second tester (a model) broke the first version twice. A member's answer omitted its archive, so a successor without a period counted as complete while it was fetching that archive.
And a node whose fetch had stopped for lack of space never learnt that its gap had expired, so a new period freed nothing. Such a node now skips a gap that its own period covers.

**Rejected.** Fetching the archives for every new replica: a disk replacement would copy a year of events that the operator chose not to keep on the node.
Skipping only what the node's own period covers by timestamp: a raised period would have the same effect.

**Cost.** A rebuilt node is not ready while another member of a group is down and might retain more. A node whose period was removed after its archive was moved away fetches those events again, or names them.

**Test.** The tests of `HistoryCopyScenarioTest` with retention, and `originalSiteFetchesWhatAllItsReplicasHaveLost`. `StorageFaultScenarioTest.historyThatNoReplicaCanRepairIsNamed`
now runs on one site, because three sites repair that damage.
