# Failures of 0.6.0's test runs that have no fix

| Failure | What is known |
|---|---|
| Three simulator seeds of several thousand missed the 20 s limit for progress after the heal | Each had traded for 80 to 95 s, because a retirement is now refused until both survivors can vote. In two, a node was still copying history at its throttled rate. In the third, a replacement had imported one shard and over half of the other. The limit was not changed |
| Twice, on saturated CPUs, new nodes were not ready after 120 or 180 s | In the run with logs, three nodes were still warming up, and six had ended a failed warm-up after about a minute. 28 ordinary starts, and 22 warm-ups in eight processes on three CPUs, all ended. The latter took 28 to 57 s with a limit of 3 s, because starting and stopping the throwaway cluster ignore that limit |
| Seed 900,035 on e3f5048: a resent cancel gets `CANCEL_PENDING` and no final report | Not traced. It and the next are the two failures of 150 seeds |
| Seed 900,038 on e3f5048: site a does not become ready | After two faults of scattered history damage and several power losses, the history of all three replicas is incomplete. Not traced: the two faults may have hit one block on every replica |
