# An upgrade from 0.4.0 forgot evicted ids

Found by an independent tester (a model). An account had used a counter and then a clock id under 0.4.0. After the upgrade a repeated order filled again, and the
cancel of a filled order said that it never ran.

**Cause.** Rules version 4 let an account's old floor stand only for its upper half, if the floor looked like a time.

**Fix.** Under rules version 5 the whole floor holds. Only ids that read as milliseconds or microseconds after the upgrade are exempt from its lower half,
so that one huge id still locks out no clock.

**Alternatives and mistakes.** Exempting the counters that ran under version 4 is unsafe: a new counter can reach the ids of an old one, and the floor is all that was kept.

**Test.** `EvictedIdsTest.aCounterIdEvictedBesideAClockIdUnderRules3NeverRunsAgain`.

**Cost.** An account that used clock ids under 0.4.0 or earlier, and started a small counter under 0.5.0, now gets `OUTCOME_UNKNOWN` for that counter.
