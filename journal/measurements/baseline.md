# The baseline

The tag `baseline` is commit `cbd09f99469af99e13e71d0f72bc43753c4d9206`, the first one seen to answer every request of the
market open with no violation and equal history digests at all three sites: healthy, with a node killed and restarted,
and with a site cut off and healed.

```sh
./mulberry bench --output-directory out --workload open --rate 150000 --duration 20s --seed 1 [--faults faults.csv]
```

Each column is one run of 3,000,546 orders, with nine nodes and the generator on one 32-core AMD EPYC VM. **The machine
was shared**: the runs had scheduling priority, but other builds and tests ran beside them (load average about 60).
Comparisons with this commit must measure it again, alternately with the candidate.

| | Healthy | `kill a1` at 5 s, `restart` at 10 s | `partition c` at 5 s, `heal` at 12 s |
|---|---|---|---|
| `violation_count` | 0 | 0 | 0 |
| `unanswered_count` | 0 | 0 | 0 |
| `order_rate` | 149,185 | 147,100 | 148,093 |
| `fill_p50_ms` | 82 | 114 | 86 |
| `fill_p99_ms` | 555 | 602 | 712 |
| `fill_p999_ms` | 809 | 1,853 | 910 |
| `response_p99_ms` | 513 | 648 | 675 |
| `confirmed_p99_ms` | 4,616 | 9,028 | 16,490 |
| `generator_lag_p99_ms` | 107 | 114 | 93 |
| `max_stall_ms` | 89 | 638 | 129 |
| Orders refused as `OVERLOADED` | 47,655 | 164,615 | 259,568 |
| `local_fill_ratio` | 0.972 | 0.988 | 0.990 |
| `false_refusal_ratio` | 0.022 | 0.059 | 0.111 |
| `fok_fill_ratio` | 0.965 | 0.919 | 0.809 |
| `reclaimed_ratio` | n/a | n/a | 0.686 |
| `transfers_per_1000_orders` | 17 | 17 | 31 |
| `cpu_us_per_request` | 92 | 89 | 92 |
| `generator_cpu_us_per_request` | 36 | 35 | 35 |
| `disk_bytes_per_request` | 895 | 765 | 779 |
| `wan_bytes_per_request` | 92 | 86 | 86 |

Fill latency is a hundred times the 5 ms target. The nodes use about 19 cores and the generator most of another 8,
so the host has no slack, and the generator itself lags.

## The attempt before it

Commit `f243996` ran the same three schedules without scheduling priority. The healthy run answered everything but
refused 48% of the orders as `OVERLOADED`. The two fault runs left 82,551 and 32,801 requests unanswered, and the
partition run had 8 fills that never reached their dealers (see `load-generator-and-checker.md`).
