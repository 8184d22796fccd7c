# A trader's FIX replace escaped another session's mass cancel

An independent tester (a model) found it before 0.6.0. With two gateways and no fault, 7 and 4 of 30 orders filled after an accepted mass cancel.

**Cause.** A trader's replace is a cancel and a new order. A mass cancel between them ends nothing, so no report tells the gateway of it.

**Fix** (rules version 5). The new order carries `replacedTimestamp`, the time at which the old one was accepted. The shard already keeps the
cut-off of the account's mass cancels, and rejects the order if that covers the timestamp. The trader gets 150=4 and an OrderCancelReject.

**Rejected.** The first review expected that only a replace inside the engine would do. The timestamp of the cancel needs no storage, but misses
a mass cancel whose sweep had not reached the order yet. It is used only for orders that 0.5.0 stored.

**Failed attempt.** The first version missed a mass cancel whose scope the shard had evicted. It now keeps 32,768 evicted cut-offs. If it drops one
that is under 60 s old, it rejects the replacements of all older orders for that time.

**Test.** `ConcurrentMassCancelTest`, and `ReplacementTest` in the engine.

**Cost.** Eight more bytes in `Order` and its command. A sender may omit them.
