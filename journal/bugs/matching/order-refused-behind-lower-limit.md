# An order was refused for the sake of a queued order with a lower limit

**Found by** an independent tester (a model), on real processes without a fault.

**Symptom.** 30 were offered at 100 and 9,000 at 100.03. An IOC order for 10,000 at 100 was queued. A FOK order for 4,000 at 100.03, with a quota wait of 2 s,
then expired at once as `NO_LOCAL_QUOTA`, and the 9,000 stayed unsold.

**Cause.** A new order subtracted the remainders of all queued orders of its book from what it could obtain. But arriving quota goes to the better limit first.

**Fix.** From rules version 5, an order that would be refused plans again, counting only the queued orders whose limit is at least as good. Always counting
only those was rejected without a trial: both orders would ask the same peer, and one would need a second round trip.

**Limit.** The walk visits 32 orders. With more waiting orders ahead, all queued ones still count. An exact sum needs a sum tree over the waiting orders.
That case is open: `GatheringTest.newOrderIsQueuedBehind33Orders` is expected to fail.

**Test.** `GatheringTest.newOrderYieldsOnlyToQueuedOrdersThatPrecedeIt`.

**Cost.** That walk, for an order that is refused while others are queued.
