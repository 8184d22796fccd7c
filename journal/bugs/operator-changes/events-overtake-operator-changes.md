# Events overtook the operator's changes that preceded them

**Found by.** An independent tester (a model).

**Symptom.** At a heal, orders from before the close filled, and an enabled dealer's new postings were cancelled.

**Cause.** Changes travel between the control groups and events between the shards, and nothing ordered the two.

**Fix.** Each batch of events carries a version vector of its sender's halts, closes, disables and their reversals. `RestrictionBarrier`
holds the batch until the shard has applied that version. A leader whose node is behind its own shard cannot name the version, and sends nothing.

Two designs were rejected. An event that names the change would block its log for good if the change were lost with its site. Holding events
in the import queue would count them as received, so that the third site would not be asked for those that it had imported.

**Test.** `OperatorChangeScenarioTest`. `OperatorChangeChecker` checks closes in every seed.

**Cost.** Twelve bytes per batch. After such a change, confirmations wait about one more round trip. A site whose control group cannot commit the change
imports nothing until it can. Batches of release 0.5.0 are not held.
