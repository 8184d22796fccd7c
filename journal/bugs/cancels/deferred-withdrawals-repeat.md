# A shard that could not stamp queued a withdrawal for every mass cancel

**Found by** an independent reviewer (a model), in simulator seed 7,434 on 52394aeb, which missed the progress limit.

**Symptom.** After an outage, 1,030 mass cancels made 45,277 `CANCEL_PENDING` events, up to 263 for one target. A full queue of deferred cancels also refuses withdrawals and cancels as `OVERLOADED`.

**Cause.** Each mass cancel names its session's uncertain requests. The shard recognized a repeat by its request table or by
[a pending tombstone](repeated-withdrawals-fill-pending-rows.md). A target below the table's floor has no entry, and a shard that may not stamp logs no tombstone, so
it queued every name. Each row then also took an entry of the request table under the mass cancel's id, and so evicted real requests.

**Fix.** From rules version 6 the queue has an index of its withdrawals by target. A deferred withdrawal runs as an immediate one does, without an entry.

**Evidence.** The fix changes the size of snapshots, so the seed takes another course from 4 s on, and its passing proves nothing. A diagnostic build that only skipped the repeats
was identical until the first of them, at 82.19 s. It logged 7,285 such events, and passed.

**Test.** `WithdrawalLimitTest.shardThatMayNotStampDefersOneWithdrawalPerTarget`.

**Left.** A client still writes every name ahead of every pending mass cancel. In seed 5,298, about 20,000 of them had queued up during an outage, and the shard applied 22 MB
in 20 s. A target below the floor also gets a new cancel once its last one is final. Writing each name once per connection would need a new rule for refused names.
