# Cancels of unknown targets take the rows of other accounts' postings

**Found by** an independent tester (a model).

**Symptom.** Postings took 81% of a node's row limit. During a cut, five accounts cancelled unknown targets until they were refused.
A dealer with 300 postings then had all of 50 posts refused. After four such accounts, all were accepted.

**Cause.** It was the cost of [leaving room for other cancels](pending-cancels-refused-other-cancels.md): each live posting admitted two more pending rows, whether or not it was being cancelled.
Cancels could thus take 2.75 times the limit, but pending rows beyond twice the limit counted against postings. Forwarded amends could exceed that too.

**Fix.** Against a posting or an order, as many pending rows are uncounted as the leader can admit: four times the limit. An amend must now also fit
among the pending requests, where it has more room than any cancel.

| Rejected option | Reason |
|---|---|
| Bound cancels of unknown targets by twice the limit | Cancelled postings alone can take three times the limit, and another dealer's cancel would be refused again |
| Count the pending rows of known postings exactly | The cancel of another site's resting order is a tombstone, like that of an unknown target, so those would refuse other cancels |
| Let the uncounted rows depend on the live postings | Postings that fill after the cancels would take away room instead of freeing it |

**Test.** `MemoryGuardTest.cancelsOfUnknownTargetsLeaveRoomForPostingsAtANearlyFullNode` and `pendingRequestsOfManyAccountsAreBoundedAndTakeNoRowsOfPostings`;
`RemotePostingCancelTest.forwardedAmendsOfManyDealersAreBounded`.

**Cost.** Native memory during a cut. With postings at 80% and eight such accounts, a node with a heap of 256 MiB reached 3.9 times its row limit, against 3.1 before,
and had freed those rows 25 s after the heal. On a node that is under a third full, amends are refused earlier: at 2 times the limit on an empty one, instead of 3.
