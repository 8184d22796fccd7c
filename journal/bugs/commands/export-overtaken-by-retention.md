# An export lacked events that were archived while it ran

**Found by.** An independent tester (a model).

**Symptom.** `history export` exited with 0 and lacked 227,000 of 1,500,000 fills.

**Cause.** A read from the beginning starts at the oldest retained event. The command asked once, before the export, whether any was
archived.

**Fix.** `RangeSelector.checkFirstPages` asks directly before and after the first page of each shard. A check after the page alone misses a
leader change to a replica that has archived nothing yet. Two leader changes within those three queries would still pass; closing that needs
a new field in the query.

**Test.** `FirstPageCheckTest`, which fails without the second check.

**Cost.** One more digest query per shard. The refusal can come after other shards have been read.
