# A partition and its heal at the peak

`open` at 150,000 orders/s for 90 s, seed 11, with site b cut off from 5 s to 65 s, on a 32-vCPU AMD EPYC VM. The nodes' metrics were read during each run. † marks an invalid run. None had a violation.

| Build | Steal | Refused as overloaded | Slowest cancel, ms | Longest stall, ms | Reclaimed | False refusals | Fill p99, ms |
|---|---|---|---|---|---|---|---|
| 8b432b2c, the pacing of 0.7.0 | 0.16 | 598,426 | 1,167 | 157 | 0.58 | 0.067 | 58 |
| 032837d1, with the three changes below† | 0.56 | 8,227 | 425 | 167 | 0.68 | 0.030 | 112 |
| 032837d1 | 0.08 | 62,930 | 913 | 250 | 0.69 | 0.033 | 322 |
| 032837d1, seed 41, on a second VM that ran nothing else | 0.05 | 0 | 256 | 93 | 0.69 | 0.030 | 57 |

Other builds resumed on the host at second 87 of the second run, and all its refusals came after second 84. In the third, the disk held log writes for 280 ms at second 2.2, and every
refusal came before the cut. Release 0.6.0 was not run beside these.

The changes were measured together, but act in different periods:

| Change | Period | Before | After |
|---|---|---|---|
| [Orders pay for the scan after a fence](../bugs/matching/orders-overload-a-shard-during-the-scan-after-a-fence.md) | 7 to 20 s at a and c | About 290,000 refusals; a one-second p99 of up to 187 ms | None; 23 ms |
| The same, with the next row | 70 to 84 s at b | About 250,000 refusals; 47 to 131 ms | None; 14 to 69 ms |
| [A backlog pays for its followers](../bugs/links/backlog-price-omits-the-followers.md) | 72 to 89 s at a and c | A node's backlog shrank by about 30,000 events/s | By about 4,000 |
| [A quota query reads only its instrument](../bugs/commands/quota-query-scans-the-whole-shard.md) | The ends of the cut | `reclaimed_ratio` 0.58, where `stranded_quantity` fell by 0.675 | 0.68 |

## How long a backlog takes

| Case, one run each | Result |
|---|---|
| A cut of 10 s, and the peak continues (305e0954, 110 s, steal 0.11) | All shards were reachable 52 to 58 s after the heal. No refusal; the slowest cancel took 372 ms |
| A cut of 60 s, and the load ends 25 s after the heal (the third run above) | The sites converged 49 s after the load, the last 28 s beside other builds. The returning site imported about 100,000 events/s per node, with loops 55 to 70% busy |

At the peak that is about five times the cut, where the guaranteed speed of 1.1 gives ten. Without load the first run above converged in roughly 37 s or less; that is inferred from when its check began. So the followers'
price may slow an idle site too, whose catch-up alone brings its loops near the 70% at which the price rises. Not tried: charging for followers only while the loop takes over their entries.

## What remains

- The run with the short cut had a stall of 313 ms, 0.8 s after the heal. The flight recorder attributes 266 ms of it to the host, on one shard loop. It was not traced further.
- During the catch-up, one-second p99s are 10 to 50 ms, with peaks of up to 250. The loops are then 80 to 100% busy with the guaranteed imports and the exports.
