# Four checks were looser than the promises

**Found by.** An independent reviewer (a model).

**Symptom.** A review of every check that had been changed after a failure found four more that excused too much. None had hidden a known
wrong answer.

**Cause.** Each tolerance was wider than the alarm that it answered: an upgrade switched off three rules instead of one; links stayed up
while the sites agreed on new rules; a step of the host clock excused the reports before it; and the hot shard's test allowed 7,400 s for
leaderships to move instead of 200.

**Fix.** Only price protection waits for the end of an upgrade, which is now read from `status` while links are cut. A clock step counts
from when it happened. The leaderships are checked after 200 s again, which failed for a site of 16 nodes.

There, leaders were balanced only between loops, so the hot shard's node kept those of its other loop with almost four times the mean load.
A node that exceeds another by twice the mean now gives up any leadership, and gains none from half of that, which prevents oscillation. This
delayed the last replica move in `otherShardsMakeRoomForAHotShard` by four rounds of planning. That test planned only every 30 s, so
the move ended 30 s after its limit of two hours. It now plans every second, as a site does.

**Test.** `QuotaReachCheckTest`, `CheckerTest.detectsFutureTimestampBeforeAStepOfTheHostClock` and
`PlacementTest.leadershipsLeaveAHotShardsNodeBeforeReplicasMove`.

**Cost.** None.
