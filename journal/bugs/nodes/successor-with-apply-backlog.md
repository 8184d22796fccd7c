# A killed leader's successor was the follower with the largest backlog

Found by an independent tester (a model): a node that was killed at the peak stalled a shard for 303 ms, against a target of 150.

**Cause.** One run at 150,000 orders/s logged each step of two kills. The times are in ms after the survivors saw the reset, which was within 10 ms of the kill.

| Kill | Entries that the successor had to apply | Elected | Serving | Streams live at a gateway |
|---|---|---|---|---|
| b1, 12 of its 13 shards | Up to 27 KiB | 11 | 15 to 21 | 63 to 93 |
| a2, 23 shards | Up to 69 KiB | 12 | 16 to 84 | 126 to 253 |
| a2, 3 shards | 252, 637 and 738 KiB | 12 | 182, 357 and 384 | 364 to 498 |

Detection and elections were thus never the delay. The apply thread of a saturated node gets no idle time, so up to 768 KiB of each follower's entries wait, and Raft counted a follower as fit to lead up to 1 MiB.
The other survivor had 5 to 8 KiB of the same three shards. Their 1.6 MiB also delayed the successor's other shards, and with them the gateways' replays, which wait for the elections.

**Fix.** A follower with over 128 KiB to apply stands 16 to 32 ms later. It applies its backlog meanwhile, so the delay costs nothing if it has to lead after all, because its log is longer.

**Result.** In one run of 60 s with a2 killed at 16 s, every shard served after 30 ms, and its streams were live after 93 ms at one gateway and 169 ms at the other. The longest stall, of 182 ms, was the disk's at 58 s.
No follower had a large backlog in that run, so it does not show the gain of the fix.

**Still open.** One order of that run expired as `OVERLOADED`. Replaying the streams of 1,500 sessions on 25 shards takes each gateway 60 to 110 ms, and the slowest fill of that second took 1.0 s.

**Wrong guesses.** The 200 ms between a follower's batches are about 20 KiB, and cost 5 to 15 ms. Moved sessions need no handshake, because each has a standby.

**Test.** `ElectionTest.followerWithALargeApplyBacklogDoesNotSucceedAKilledLeader`.
