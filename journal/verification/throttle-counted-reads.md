# Long simulator runs miss the progress limit

**Open.** Found by the simulator, in about one seed of 2,000.

**Symptom.** Seeds that trade for 75 s or more, because a retirement waits for both survivors, can miss the 20 s limit after the heal.

| Seed | State at the limit |
|---|---|
| 910,350 on c74184a | A node with an empty disk was copying 88,000 events, at one page of 17 per 8 ms |
| 930,114 on fce791d | A site had imported 91,000 of 101,000 events, and was still importing |
| 930,365 on fce791d | A replacement had imported one shard, and 1.1 MB of the other |
| 3,001,354 on b8148f0 | A subscriber had read 143,000 events of an 82 s run, steadily, at about 15 per page |

**Cause.** In the first, the transfer throttle allows one read per 8 ms, and the simulator's reads are 128 times smaller than a real node's.
The other two probably meet the scaled-down shipping windows in the same way; that is not confirmed.

**Failed attempts.** A throttle that counts bytes is the same in production. But an independent tester (a model) showed that it only made the
simulator less strict, because fewer faults overlapped a transfer. Keeping the old rate until 10 s after the heal restored that, but a second
tester found the progress check still weaker. Both changes are reverted.

**Not every such seed is the simulator's scale.** Two that an independent reviewer (a model) traced had product bugs: [repeated withdrawals](../bugs/cancels/deferred-withdrawals-repeat.md) and
[restarted downloads](../bugs/storage/checkpoint-restarts-snapshot-download.md). Both also finished with a longer limit, so that alone excuses no seed.
