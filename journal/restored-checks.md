# Four checks were looser than the promises

**Found by.** An independent reviewer (a model).

**Symptom.** A review of every check that had been changed after a failure found four more that excused too much. None had hidden a known
wrong answer.

**Cause.** Each tolerance was wider than the alarm that it answered: an upgrade switched off three rules instead of one; links stayed up
while the sites agreed on new rules; a step of the host clock excused the reports before it; and the hot shard's test allowed 7,400 s for
leaderships to move instead of 200.

**Fix.** Only price protection waits for the end of an upgrade, which is now read from `status` while links are cut. A clock step counts
from when it happened. The leaderships are checked after 200 s again, which failed for a site of 16 nodes.

**Test.** `QuotaReachCheckTest`, `CheckerTest.detectsFutureTimestampBeforeAStepOfTheHostClock` and
`PlacementTest.leadershipsLeaveAHotShardsNodeBeforeReplicasMove`.

**Cost.** None.
