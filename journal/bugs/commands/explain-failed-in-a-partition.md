# `explain` exited with 1 in a partition

An independent tester (a model) found it on real processes.

**Symptom.** If the partitioned site had logged no event in the shard yet, `explain` printed the order and then failed with `NOT_CAUGHT_UP: throughTimestamp 1 is after the frontier 0`.

**Cause.** To warn of archived events, it asked for the digest of the shard's first nanosecond, which needs a frontier.

**Fix.** It reads the frontier first. A shard without one has no stable event, and so no archived one. That costs one more query.

**Test.** `RangeSelectorTest.shardWithoutAFrontierHasNoArchivedEvents`.
