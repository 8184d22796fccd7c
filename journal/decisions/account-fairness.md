# Fairness among accounts

One account could stop a node's trading in three ways. Each figure is from one run on a single node with a 1 GiB heap, on a host that
had other work. A second trader sent 100 orders/s, and its p99 was 5 to 11 ms without the other account.

| The account | Second trader on 0.4.0 | Now |
|---|---|---|
| Subscribes 501 times to a book of 500 to 1,000 levels per side | p99 4,214 ms | p99 6.1 ms |
| Opens 300 connections, each with 60,000 queries whose answers it never reads | p99 9,291 ms, 181 orders refused; direct memory full at 1,023 MiB | p99 6.4 ms; 102 MiB |
| Is disabled, and keeps 5,000 mass cancels unanswered | Over 80% refused | None refused; p50 6.7 ms, p99 41 ms in a cold JVM |

## Time

`FairScheduler` runs the next job of the account that has spent the fewest rows. A gateway loop gives it a budget per poll and polls
again at once, so throughput is not capped. A shard loop gives reads a budget per millisecond, because they must leave time for
replication too. That makes bulk reads of deep books slower: 300 books of 2,000 levels take 2.4 s instead of 0.5 to 0.75. One such book
is still a single step of about 2 ms, because a book must be one snapshot.

| Option | Why not |
|---|---|
| Count queries and cancels against `max_requests_per_second` | Most accounts have no limit, and a refused cancel breaks a promise |
| Refuse input beyond the budget | A refusal costs time as well. Pausing the socket costs nothing and keeps a connection's order |
| Pause the socket of an account with many unanswered requests | One shard without a leader would block its cancels for all others |
| A window per account and shard | 64 shards share a few loops, so it would have to be too small for the hot shard |

The window is per account and loop, with 8 commands per shard in any case. It caps one account at 1,024 requests per round trip and
loop, which is 200,000 a second at 5 ms and 25,000 at 40 ms.

## Memory

The pause threshold of a session was a fixed part of 128 MiB, and each connection could exceed it by 8 MiB. Buffers are now counted,
so a session pauses only when memory is short and it holds more than an equal share. A subscribed book is kept as a hash instead of a copy.

The allowance for cancels at a nearly full disk is never refilled. With a refill, a shard could refuse the withdrawal of a request in
flight and then accept the mass cancel that relies on it.
