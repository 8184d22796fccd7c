# Failures of 0.6.0's test runs that have no fix

| Failure | What is known |
|---|---|
| Three simulator seeds of several thousand missed the 20 s limit for progress after the heal | Each had traded for 80 to 95 s, because a retirement is now refused until both survivors can vote. In two, a node was still copying history at its throttled rate. In the third, a replacement had imported one shard and over half of the other. The limit was not changed |
| Seed 900,035 on e3f5048: a resent cancel gets `CANCEL_PENDING` and no final report | Not traced. It and the next are the two failures of 150 seeds |
