# A replaced FIX order was reported as pending cancel, stayed so, and traded

An independent tester (a model) found it in 0.7.0. An operator at a partitioned site cancelled a trader's order, which the trader replaced. At the heal the trader got 150=6 and no 150=4, and the order then filled.
The gateway's own cancel of an order that was in flight at a disconnection did the same.

**Cause.** A trader's replace places a new order at the venue. `CANCELLED` was compared with the live version's id, but `CANCEL_PENDING` was not.

**Fix.** Both are. It costs nothing.

**Test.** `TraderReplaceTest.aLateCancelOfTheReplacedVersionLeavesTheReplacementLive`.
