# An election waited for a drained voter's turn

**Found by.** The simulator.

**Symptom.** After an unrelated change had shifted its timing, `LargestClusterTest` measured a stall of 20 ms for a killed node. Release
0.5.0 reaches that in 2 of 8 seeds.

**Cause.** Followers stand 8 ms apart. A drained voter stands last, but kept its rank, so the only willing voter waited in half of the
groups.

**Fix.** Voters that the reference data marks as drained or removed take no rank. One seed in eight stalled for over 100 ms although its
elections had ended after 12 ms. That was not traced; `ElectionGate` has a timeout of that length.

**Test.** `LargestClusterTest`, unchanged.

**Cost.** None.
