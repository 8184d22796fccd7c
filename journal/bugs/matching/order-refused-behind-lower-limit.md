# An order was refused for the sake of a queued order with a lower limit

**Found by** an independent tester (a model), on real processes without a fault.

**Symptom.** 30 were offered at 100 and 9,000 at 100.03. An IOC order for 10,000 at 100 was queued. A FOK order for 4,000 at 100.03, with a quota wait of 2 s,
then expired at once as `NO_LOCAL_QUOTA`, and the 9,000 stayed unsold.

**Cause.** A new order subtracted the remainders of all queued orders of its book from what it could obtain. But arriving quota goes to the better limit first.

**Fix.** From rules version 5, an order that would be refused plans again, counting only the queued orders whose limit is at least as good. Always counting
only those was rejected without a trial: both orders would ask the same peer, and one would need a second round trip.

**Second fix.** That walk visited 32 orders, and with more ahead it counted all queued ones again. From rules version 6, the book's
priority tree holds subtree sums of the queued quantities, in a column that was unused, so the sum is exact. Two options were rejected
without a trial. Counting only the 32 visited orders would queue every order of a hot book that is short of quota. A long walk would
cost up to 5,120 rows for each refused order, just when the shard is busiest. An order that was queued under version 5 has no weight,
so for one quota wait after the upgrade a new order can be queued instead of refused.

**Test.** `GatheringTest.newOrderYieldsOnlyToQueuedOrdersThatPrecedeIt`, `newOrderIsQueuedBehindAnyNumberOfOrders` and `TreapsTest`.

**Cost.** One walk to the tree's root when a queued order's quantity changes, and one descent for an order that would be refused. Neither was timed.
