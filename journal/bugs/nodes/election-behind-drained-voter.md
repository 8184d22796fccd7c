# An election waited for a drained voter's turn

**Found by.** The simulator.

**Symptom.** After an unrelated change had shifted its timing, `LargestClusterTest` measured a stall of 20 ms for a killed node. Release
0.5.0 reaches that in 2 of 8 seeds.

**Cause.** Followers stand 8 ms apart. A drained voter stands last, but kept its rank, so the only willing voter waited in half of the
groups.

**Fix.** Voters that the reference data marks as drained or removed take no rank.

That was one of two causes, and the test failed again after further changes. The late order was for a shard that had kept its leader:
`ElectionGate` held the moved session's reports until the slowest election of another shard had ended. The gate protects elections from a
thousand replays, so a loop with at most 32 sessions now bypasses it.

Six of 32 other seeds still stalled for 26 to 62 ms. In the four that we traced, the node was killed just after the drained one had handed it a
leadership. The third voter saw the reset while its vote was not yet durable, and then restarted its timer, as it does for a slow disk. So
the drained voter stood, 50 ms later. A voter whose candidate has failed now stands after the sync, and all 32 seeds stay below 15 ms. Our
first guess, that the reset had overtaken the vote request, was wrong.

**Test.** `LargestClusterTest`, unchanged, and `ElectionTest`.

**Cost.** None.
