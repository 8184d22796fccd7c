# The events of a long cut were archived as soon as they became stable

**Found by.** An independent tester (a model).

**Symptom.** After a cut longer than the retention period, the next scheduled export failed with `HISTORY_EXPIRED`, although no earlier one
could have read those events.

**Cause.** Age ran from an event's timestamp to the frontier, which jumps at the heal.

**Fix.** Age runs from when the event became stable. `FrontierSamples` keeps 256 pairs of a time and a confirmed frontier in the engine's
state, sparser with age. Samples in a replica's memory were rejected: a node that restarts more often than the period would never archive.

**Test.** `RetentionScenarioTest.eventsOfALongCutStayReadableForTheRetentionPeriodAfterTheHeal`.
`RetentionTest.keepsEventsUntilEverySiteHasThem` expected archiving with no event after the heal, which is this bug; it now trades twice
more first.

**Cost.** Events are archived later, by the gap between two samples. 4 KiB more state per shard. It begins with rules version 5.
