# An election waited for a drained voter's turn

**Found by.** The simulator.

**Symptom.** After an unrelated change had shifted its timing, `LargestClusterTest` measured a stall of 20 ms for a killed node. Release
0.5.0 reaches that in 2 of 8 seeds.

**Cause.** Followers stand 8 ms apart. A drained voter stands last, but kept its rank, so the only willing voter waited in half of the
groups.

**Fix.** Voters that the reference data marks as drained or removed take no rank.

That was one of two causes, and the test failed again after further changes. The late order was for a shard that had kept its leader:
`ElectionGate` held the moved session's reports until the slowest election of another shard had ended. The gate protects elections from a
thousand replays, so a loop with at most 32 sessions now bypasses it. One of eight other seeds still stalls for 60 ms, which was not traced.

**Test.** `LargestClusterTest`, unchanged.

**Cost.** None.
