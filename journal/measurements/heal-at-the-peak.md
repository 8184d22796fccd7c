# A partition and its heal at the peak

`open` at 150,000 orders/s for 90 s, seed 11, with site b cut off from 5 s to 65 s, on a 32-vCPU AMD EPYC VM. The nodes' metrics were read during each run. † marks an invalid run. None had a violation.

| Build | Steal | Refused as overloaded | Slowest cancel, ms | Longest stall, ms | Reclaimed | False refusals | Fill p99, ms |
|---|---|---|---|---|---|---|---|
| 8b432b2c, the pacing of 0.7.0 | 0.16 | 598,426 | 1,167 | 157 | 0.58 | 0.067 | 58 |
| With the three changes below† | 0.56 | 8,227 | 425 | 167 | 0.68 | 0.030 | 112 |

Other builds resumed on the host at second 87 of the second run, and all its refusals came after second 84.

The changes were measured together, but act in different periods:

| Change | Period | Before | After |
|---|---|---|---|
| [Orders pay for the scan after a fence](../bugs/matching/orders-overload-a-shard-during-the-scan-after-a-fence.md) | 7 to 20 s at a and c | About 290,000 refusals; a one-second p99 of up to 187 ms | None; 23 ms |
| The same, with the next row | 70 to 84 s at b | About 250,000 refusals; 47 to 131 ms | None; 14 to 69 ms |
| [A backlog pays for its followers](../bugs/links/backlog-price-omits-the-followers.md) | 72 to 89 s at a and c | A node's backlog shrank by about 30,000 events/s | By about 4,000 |
| [A quota query reads only its instrument](../bugs/commands/quota-query-scans-the-whole-shard.md) | The ends of the cut | `reclaimed_ratio` 0.58, where `stranded_quantity` fell by 0.675 | 0.68 |
