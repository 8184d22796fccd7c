# One account's commands or drop copies left no room for another's

An independent tester (a model) found these on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A viewer's `status` queries made a node refuse a halt, and the viewer's own disable | Viewers, operators and the nodes' own calls shared 256 calls | `CallLimits`: operators have their own pool, and a node's own calls no bound |
| One dealer's 80 blocks in a partition made the node refuse another's first | All dealers shared 128 | Each account has up to 64, and two even when the shared pool is full |
| By reading: a dealer with many connections could fill a gateway loop's 4,096 calls | One bound for all roles | The gateway loop uses `CallLimits` too |
| One viewer's 64 drop copies logged out every other account's first | They were counted under the id that stands for all accounts | They count for their own account |

A fixed share per account was the simpler design. It would have been two calls, which refuses a dealer that blocks a list of firms in plain use.

**Not changed.** All operators and viewers still share one account's read time in a shard.

**Tests.** `SharedPoolScenarioTest` and `AccessControlTest.countsTheDropCopiesOfEachAccountByThemselves`.
