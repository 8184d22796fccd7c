# An archived order looked like one that never ran

Found by the developers (models), by reading. A simulated status query for a filled, archived order returned no reports, and that of a posting
omitted fills. After a cancel without a total, `cancelAndResolve` would then call the quantity safe to order again.

**Cause.** The search silently started at the oldest retained event.

**Fix.** `RequestStatus` states up to which time reports of the request may be archived. That is 0 if the id is a later time, or if a slightly lower id of the
account started later on the shard. Otherwise the library fails with `HISTORY_EXPIRED`, unless the retained reports state the outcome.

**Alternatives and mistakes.** Failing every empty status would end the recovery from a lost site in any cluster with retention. The archive cannot be searched, because operators move it away.
The first version read one page for the earlier request, and missed it: a page ends with its segment.

**Test.** `RequestStatusScenarioTest`.

**Cost.** A field in schema version 4, which older clients ignore. Once a shard has archived events, the status of a recent counter id that never ran
also fails if no earlier request is found. A cancel's `UNKNOWN_TARGET` still proves that it never ran.
