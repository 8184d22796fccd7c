# A leader with a hung disk found no successor

**Found by.** Two independent testers (models).

**Symptom.** Two nodes of site b lost their links to c, and then the disk of the third hung. It kept leading. After 337,600 orders its shard
answered neither orders nor cancels, although two replicas were intact.

**Cause.** A regression of this release. A node that [reaches fewer sites](../links/leader-without-cross-site-links.md) set the same Raft flag as one
with a hung disk, so it refused every handover.

**Fix.** Missing links make a replica *degraded*. It hands over to a fit replica, but accepts the leadership of an unfit one. Withholding the
hung node's report of its links would not have sufficed: a node that holds no replica of the shard reports too.

**Test.** `DegradedNodeScenarioTest`.

**Cost.** One flag in Raft's acknowledgement.
