# When a confirmation waits

## Problem

The confirmed p99 was 245 ms over a round trip of 70 ms, against a goal of 90. A busy gateway loop lets a confirmation wait 150 ms for its trader's next
answer, which saves a write and a read. "Busy" was a share of time, and short iterations are so inefficient that it also held at 60,000 orders/s.

## Options

First, deferred writes became the lowest priority: they only fill an iteration up to 12 reads and writes, so a burst of them delays no order. Then one build switched between
four policies every two seconds, in one run of `open` per rate on an otherwise idle 32-vCPU AMD EPYC VM. Each figure covers seven or eight seconds, and the confirmations three or four. Times are in ms.

| Orders/s | Longest wait | Confirmed p50 | Confirmed p99 | Fill p50 | Idle cores |
|---|---|---|---|---|---|
| 150,000 | 150 | 142 | 249 | 5.4 | 3.4 |
| | 10 | 102 | 177 | 5.8 | 2.2 |
| | 0 | 104 | 172 | 7.2 | 1.9 |
| | 0, and every shard ships each 4 ms | 98 | 173 | 8.1 | 2.0 |
| 100,000 | 150 | 159 | 240 | 2.6 | 6.1 |
| | 10 | 93 | 170 | 2.8 | 4.9 |
| | 0 | 83 | 161 | 2.9 | 4.7 |
| | 0, and every shard ships each 4 ms | 81 | 158 | 3.2 | 4.4 |
| 60,000 | 150 | 152 | 240 | 2.6 | 9.2 |
| | 10 | 92 | 169 | 2.6 | 8.5 |
| | 0 | 82 | 159 | 2.5 | 8.4 |
| | 0, and every shard ships each 4 ms | 81 | 159 | 3.0 | 8.1 |

**Wrong guess.** We expected a p99 near 90 ms without the wait. It is 159 ms even at 60,000 orders/s, which is two round trips. The figure runs from the order's send time, and in other runs 1.2 to 1.3% of the filled
orders had first waited a round trip for quota. So no policy of the gateway can meet the goal while that share is over 1%. The two groups were not measured apart.

## Decision

At the peak the wait stays. Removing it costs 1.4 cores that the host lacks, raises the fill p50 by a third, and still misses the goal. A short wait costs nearly as much as none.

Below 10,000 reads per second and loop, which the hot site reaches at about 45,000 orders/s, a confirmation no longer waits. From there the wait grows, to 150 ms at 15,000. The quiet sites'
loops read about 19,000 at the peak. Both ends of this rule are in the table; the rule itself has not run on a cluster.

## A crash on the way

Limiting the answers of one iteration left sessions in the urgent queue. A late deferred write then reset such a session's flag, its close queued it again, and it was removed twice. That stopped a node in an overloaded run.
`WriteBurstTest` has the schedule.
