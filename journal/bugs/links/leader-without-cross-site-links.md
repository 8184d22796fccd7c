# One node without cross-site links cut off its site

**Found by.** An independent tester (a model).

**Symptom.** A node lost its links to the other sites, but not to its own. As a shard's leader, it left that shard without confirmations and
with old prices. As the control leader, it stopped all imports of its site after any halt, while `status` showed no problem.

**Cause.** Only leaders talk to other sites, and a leader's fitness ignored those links. The second case became that severe when batches
began to wait for operator changes.

**Fix.** Each fit node tells its site which sites answer its clock probes. One that reaches fewer than another for 5 s hands over, and
`status` says so. Giving up whenever a site is silent was rejected: in a cut of the whole site no replica would then accept a handover from
a leader with a bad clock. `status` also names a node that has lacked another site's changes for 5 s.

**Test.** `NodeLinkScenarioTest`.

**Cost.** Two small messages per second between each pair of a site's nodes, in version 2 of the clock schema.
