# A restarted site dropped a mass cancel that was sent ahead

**Found by** an independent tester (a model). An order rested at b, which was down when a accepted the trader's mass cancel. After its restart, b filled the order from its backlog.

**Cause.** The mass cancel arrived before the other sites had verified b's log. A shard that could log no event dropped it, and the next copy follows after 5 s.

**Fix.** It is deferred like a cancel, and so is logged before the next fill.

**Test.** `EarlyMassCancelTest.siteThatCanLogNoEventAppliesTheCopyOnceBeforeItsNextFill`. **Cost.** One row per deferred copy.
