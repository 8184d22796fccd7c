# Finished mass cancels kept their rows, so an empty venue refused postings

**Found by** an independent tester (a model). Once each of 9,400 accounts had sent one mass cancel of all instruments, 1,203,200 of a node's 1,677,721 rows were taken for good. Mass cancels of single
instruments in a partition took rows without a limit, and kept them after the heal.

**Cause.** A scope takes two rows, about 1.4 KB, in each shard. One of all instruments was never evicted, so that its senders' last ids stayed. Others were evicted only when a new scope was inserted.
The leader checked no limit for them, and counted them against every account's postings.

**Fix.** From rules version 7 a background pass follows any mass cancel, at most every 2 s, and repeats while a scope awaits its sweep or another site. It evicts a finished scope of all instruments, and keeps the
last id of its latest eight senders in a row of about 56 bytes each. It evicts a scope of one instrument, or one with more senders, after 60 s without a mass cancel, and the former also beyond 4,096 scopes.
Scopes count as pending cancels, so they take no room from other accounts' postings. At the cancels' limit, a leader refuses a mass cancel of one instrument in which the account has nothing.

| Rejected | Why |
|---|---|
| Only stop counting the rows | They took 794 MiB |
| A timer for the 60 s | An idle shard would keep proposing entries. The engine's random test found that |
| Evict every finished scope at once | A sender's lower id can still be in transit, and would end later postings |

**Test.** `MassCancelArrivalTest.finishedScopesOfAllInstrumentsTakeNoRowsAndKeepTheirSenders` and `scopesOfAPartitionStayUntilTheHealAndAreThenFreed`; `MemoryGuardTest.scopesOfAPartitionAreBoundedAndLeaveRoomForAnotherDealer`.
**Cost.** A scope that is in use is deleted and created again, at most every 2 s. The sender of a mass cancel of one instrument is now forgotten after 60 s, even in a shard with few scopes.
