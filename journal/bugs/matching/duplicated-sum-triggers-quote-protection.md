# A duplicated message withdrew a dealer's postings below its limit

**Found by.** The simulator, at seed 305.

**Symptom.** A site triggered a quote protection of 8,000 after trades of 7,601.

**Cause.** A node sends the site's other nodes the value traded since its last message. The transport may duplicate a message, and the receiver added
each copy. The checker was right.

**Fix.** The messages of each start of a node are numbered, and a receiver ignores any number that is not above the last. Running totals, as allowance uses, were
rejected: a restarted receiver would count a peer's whole total as traded just now.

**Test.** `QuoteProtectionScenarioTest.duplicatedMessagesBetweenNodesCountOnce`.

**Cost.** 16 bytes a message. An overtaken message counts as lost, which each shard's own count already covers.
