# One reuse of an id in a million passed as a repeat

**Found by** an independent tester (a model), who tried 107,367 quantities.

**Symptom.** After a buy of 10 at 100, a sell with the same id got the buy's `FILL` as a duplicate instead of `REQUEST_ID_REUSED`. The second request did not run.

**Cause.** `RequestTable` kept 20 bits of the arguments' hash, beside the index of the first event.

**Fix.** From rules version 7 it keeps 46 bits, so one reuse in 70 trillion passes: once in 2,000 years for a client that reuses 1,000 ids a second. The 26 new bits were unused in the same 32-byte row,
above the two 24-bit ids and the 21-bit chain distance. They are compared only after the first 20 have matched. A row of earlier rules has no tag, and is compared as before until it is evicted.

| Other option, none built | Problem |
|---|---|
| A fifth word for the whole hash | 25% more memory and cache lines. The table's pages would hold other rows, so a replica that restores an old snapshot would differ from one that replays |
| A second table with the hashes | One more page lookup and cache miss per entry, on every replica |
| Store the arguments, which is exact | About 50 more bytes for each remembered request |
| Compare with the first event | The engine cannot read the history. Events lack the waits, and a rejection of earlier rules has no terms |
| Take bits from the index | Limits the length of a log |

**Cost.** No memory. `EngineBenchmark` ran three times on each build, alternately, on a busy host. Its 12 warm rounds took a median of 1,344 ns per request before (1,100 to 1,501) and 1,346 after (1,132 to 1,696).
A snapshot grows by about 4 bytes per remembered request: from 1,106 to 1,224 KiB for an ordinary shard there, and from 9,184 to 11,566 KiB for the hottest.

**Tests.** `ReusedIdTest.otherArgumentsWithTheSameFingerprintAreRefused`, `aRepeatIsRecognizedAcrossTheUpgrade` and `RecentTableTest`.
