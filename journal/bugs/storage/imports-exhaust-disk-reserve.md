# Imports used up the disk space for cancels

**Found by** an independent tester (a model).

**Symptom.** A site with nearly full disks refused orders, but went on importing the other sites' events until its nodes exited. It then
accepted no cancel.

**Cause.** Only local requests checked the reserve.

**Fix.** Below 512 MiB, half of the reserve, a leader imports nothing. It tells the other sites that it is out of contact, so they neither
ask it for quota nor pace their own imports by it. `status` and the log name the pause.

A leader also checked only its own disk, so one with free space filled its followers' until it had no majority. Followers now report their
space in each acknowledgement, and both limits apply when the leader cannot commit without such a follower.

**Rejected.** Pausing as soon as orders are refused: a cancel becomes final only through imports.

**Test.** `StorageFaultScenarioTest.importsLeaveTheLastDiskSpaceToCancels` and `leaderWithFreeSpaceKeepsTheReserveOfTheFollowersThatItNeeds`.

**Cost.** During the pause the site is as if cut off: its cancels stay pending, and its history falls behind.
