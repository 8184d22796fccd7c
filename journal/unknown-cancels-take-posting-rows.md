# Cancels of unknown targets take the rows of other accounts' postings

**Found by** an independent tester (a model). It is open.

**Symptom.** Postings took 81% of a node's row limit. During a cut, five accounts cancelled unknown targets until they were refused.
A dealer with 300 postings then had all of 50 posts refused. After four such accounts, all were accepted.

**Cause.** It is the cost of [leaving room for other cancels](pending-cancels-refused-other-cancels.md): each live posting admits two more pending rows, whether or not it is being cancelled.
Pending rows beyond twice the limit count against postings. The node reached 3.1 times its limit, and 1.5 times before that change.

**Attempts.** None. Cancels of unknown targets could also be bounded by twice the limit.

**Test.** `MemoryGuardTest.cancelsOfUnknownTargetsLeaveRoomForPostingsAtANearlyFullNode`, expected to fail.
