# One reuse of an id in a million passes as a repeat

**Open.** Found by an independent tester (a model), who tried 107,367 quantities.

**Symptom.** After a buy of 10 at 100, a sell with the same id got the buy's `FILL` as a duplicate instead of `REQUEST_ID_REUSED`. The second request does not run.
The client library ignores an answer with another side, price or quantity, so there it ends as `OUTCOME_UNKNOWN`.

**Cause.** `RequestTable` keeps 20 bits of the arguments' hash, beside the index of the first event.

| Option, none built | Problem |
|---|---|
| A second word for the whole hash | 8 more bytes for each remembered request, and a new layout of the snapshot |
| Take bits from the index | Makes it rarer, and limits the length of a log |
| The gateway compares the repeated answer with the command | Reports lack the waits, the minimum and the time in force, and a rejection has no terms |

**Test.** `ReusedIdTest.otherArgumentsWithTheSameFingerprintAreRefused`, expected to fail.
