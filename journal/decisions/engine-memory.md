# Limits on the engines' memory

## Problem

One dealer who kept posting ended two replicas with an `OutOfMemoryError` at 6.4 million postings, and again after each
restart. The only limit was 2,097,152 rows per table and shard, which 64 shards multiply to over 40 GB.

## Where to enforce it

| Option | Verdict |
|---|---|
| A fixed limit per shard | No. A 64th of the heap is 26,000 rows, and the hot shard needs far more |
| The leader logs its limit, and the engine refuses | No. A shard does not know the other shards' rows, so the leader would log a limit per account as often as they change |
| The leader refuses before it proposes | **Yes.** No replicated state, so heaps may differ, and it also works under older rules |

The reason is `OVERLOADED`, although the limit does not end by itself. The refusal precedes the check for a repeated request, and
only a temporary reason makes a client keep asking about a request that may have run.

## How to divide it

A fixed share per account cannot serve both 400 small dealers and two big ones: with a third each, three accounts stop all posting.
So an account may add a row while it holds fewer than are left. Then n accounts that never stop hold n/(n+1) of the limit, and a
smaller one always has room. While the node is under half full no account can be at its limit, so the check is one comparison.
Above that it sums the account's count over the 64 engines. A shared atomic counter per account would have put a contended write on
every post and close, and made a state transfer subtract the old engine's rows.

The limit is a fifth of the heap, because sites that are cut off cannot see each other's postings. After a heal a node can hold three
times its limit, and an import cannot be refused.

## Two ways round a limit on live rows

- A table never shrinks, because a posting keeps its row number. Filling and emptying each shard in turn would allocate 32 times the
  limit. Once the tables have twice the limit, a large one therefore only reuses its free rows. That state is permanent, and only a
  larger heap ends it. Compacting a table would be the better answer.
- The request table evicted only when it took a request, so a burst on each shard in turn left 2 GB behind. An idle shard now evicts
  on a timer.

## Cancelled postings, and a setting of its own

A cancelled posting keeps its row until every site has answered. While one was cut off, a healthy site with a book of 60% of its limit refused
postings once 58% of them had been replaced.

| Option | Verdict |
|---|---|
| Double the default limit | No. It moves the refusal to another size of the book |
| Count cancelled postings as pending rows | Yes, but it is not enough: a dealer's own rows triple, so four dealers with 250,000 postings each were still at their limits |
| Also omit an account's own cancelled postings and cancels, without a bound | No. One dealer who posts and cancels without end would take the pending rows of all |
| **Omit them up to two thirds of the account's rows** | **Yes.** That is one replacement of its book. `MemoryGuardTest` has both cases |

The limit followed from `heap_mib`, although the rows had moved to native memory. Ten million postings thus needed a Java heap of 12 GB that they did not use.
`engine_mib` now sets it. Its default is two fifths of the heap, which gives every existing cluster file the limit that it had.
