# Followers apply in rounds

Since 0.7.0 followers apply on their own thread; see [loop-scheduling.md](loop-scheduling.md).

## Problem

With nine nodes on one host, a shard loop was 94% busy at 50,000 orders/s, a third of the peak. A profile put 66% of the
loop in the engine, and most of that in first touches of memory: on this virtual machine a cache miss costs 200 to 500 ns.
An entry holds one or two commands, the loop moves between 64 shards, and two thirds of the entries belong to followers,
whose results nobody waits for.

## Options

- **A separate thread for followers.** It would take that work off the loop entirely, but the engine and the history would
  change threads at each change of leader, and the host had no core to spare. Built later, for larger nodes; see below.
- **Apply only when the loop is idle.** Rejected on paper: a loop that batches adaptively is almost never idle.
- **Rounds.** Chosen. Every 50 ms the loop applies one follower after another, in slices of 3 KiB that run after its
  output is sent. The slice grows when a round runs late, and a follower 512 KiB behind stops waiting for rounds.

The same change polls a leader's services only after an applied entry or a message of their own. Before, each of an entry's
acknowledgements polled them too.

## Result

One 8 s profile of one node at 50,000 orders/s, after the change:

| | Share of the node's shards | Share of the loop's time, applying |
|---|---|---|
| Leaders, as each entry commits | about one third | 32.5% |
| Followers, in rounds | about two thirds | 24.2% |

A follower's shard thus costs a little over a third of a leader's. That overstates the gain, because a leader also feeds
the gateways and this node probably led the hot shard. No alternating end-to-end comparison of this change alone was run.

The price is that a new leader first applies up to 50 ms of entries.

## On a background thread

With cores to spare, `BackgroundApplier` lends a follower's engine to a thread for one batch of 32 to 128 KiB. The loop keeps
Raft and the history. This was chosen over moving replicas between loops by load, which would have changed the owner of the
log appender, the executors and the addresses, and could not react within the first second of an open.

One site, 8 connections, four shard loops, one 10 s run of each:

| Orders/s | Followers apply | Busy time of the shard loops | Iterations over 1 ms, per node | Rejected requests/s |
|---|---|---|---|---|
| 500,000 | In rounds | 72 to 93% | 1,392 to 1,682 | 3,500 |
| 500,000 | In the background | 51 to 80% | 562 to 935 | 4,200 |
| 750,000 | In rounds | 44 to 100% | 3,100 to 5,045 | 193,000 |
| 750,000 | In the background | 41 to 91% | 2,606 to 3,308 | 95,000 |

It frees the hot shard's loop, but p99 and fills did not improve, because the dealer's gateway was the next limit. In three
earlier pairs with one saturated gateway loop, it filled fewer orders twice. It takes 2 to 3 cores, which nine nodes on one
host do not have, so it is on from five cores per node. Rounds were never compared with applying each entry at once.

## Wrong guess

We expected Raft's per-message work to be the next limit, and planned to merge the groups' messages. It was 10% of the
loop, beside 55% for the engine and 13% for sockets, with no single frame above 3% except the engine's table reads.

## Slices, rounds and leaders

An order passes a shard loop four times, so slices went from 3 KiB to 1 KiB. The rest was compared by switching every one to three
seconds within a run at 100,000 orders/s. Figures are the medians of the one-second p50 and p99, in ms, on a noisy host.

| Variant | p50 | p99 | Outcome |
|---|---|---|---|
| Leaders apply as they commit | 4.8 | 18.2 | Kept |
| Acknowledge and propose for all shards first, then apply | 4.4 | 17.5 | No gain |
| The same in slices of 6 KB | 3.8 | 20.2 | No gain; slices of 1 KB overloaded the loop |
| The same, with at least 200 µs per iteration | 4.5 | 18.4 | No gain |

Rounds of 150 ms gave lower p99s than 50 ms in two of three comparisons; 100 ms was chosen, to keep failover short. Applying
followers on a background thread made nine nodes on one host much worse (p99 50 to 340 ms at 125,000 orders/s), because it
takes the CPUs of the log writers.

The benchmark's own quota query showed as a spike every two seconds: one step read 1,024 postings in interpreted code. With steps of
128 and queries in the warm-up, one run each at 125,000 orders/s went from a p99 of 35 ms to 13 ms. That build also batched the
updates of `AccountActivity`, which were 5% of the loop.
