# `mulberry changes` failed for good after a large load of counterparties

An independent tester (a model) found it on real processes.

**Symptom.** After 40 dealer firms had allowed 500 client firms, the command printed only `the result has 1217689 bytes; the limit is 1040000`.

**Cause.** A page had 2,000 rows whatever their size, and a row of counterparties names ten firms.

**Fix.** A page also ends at half of the limit in bytes.

**Test.** `SharedPoolScenarioTest.changesOfALargeCounterpartyLoadAreListed`.
