# Fetching history

## Problem

[Starting from a snapshot](snapshot-first-recovery.md) reused the fetch that repairs a damaged block for whole histories, in up to a dozen ranges that the peers may lack too.
Two of the first 600 new seeds then missed the progress limit, as 33000168 and 33000280 had. A log of every transfer message showed four causes.

| Cause | Evidence |
|---|---|
| Each timeout of 250 ms requested another window of eight pages. On a link slower than that, the queue grew without bound | Seeds 33000280 and 41000155: the pages that were requested in about 2 s blocked the connection, and the snapshot behind them, for 20 s after the heal |
| A peer that lacked a range stayed silent, so each pair of a peer and a range cost a timeout | Seeds 33000168 and 41000259: a node stored nothing for about 5 s after a change of leader |
| A follower waited for an anchor that lay just inside its leader's gap, which is filled last | The followers of a replacement were one range behind, which is up to half of the history |
| A source read a whole window past the end of each range | Up to 16 pages per range |

The snapshot download had the first fault too. With a chunk that takes twice the timeout, the duplicates double with each chunk.

## Options

| Option | Verdict |
|---|---|
| A longer fixed timeout | Moves the collapse to a slower link, and lengthens every stall |
| Slow start in the sender, at each new range | Four more round trips of 70 ms for each range |
| **The requester names the window: one page after a timeout, and one more with each stored page** | Chosen. It carries over from range to range |
| **A timeout that doubles during silence, and is at least twice the last page's delay** | Chosen, for snapshots too. A duplicate restarts the timer, because the answer may be queued behind it |
| **A source refuses at once, and names the end of its gap** | Chosen. The requester splits its own gap there. A refusal reads no file |
| **A window for snapshots too** | Chosen. At one chunk per round trip, seed 41002395 spent 12 of its 20 s on two downloads from another site |
| **A loop's downloads share 48 pages** | Chosen. With 16 each, four shards could exceed the 8 MiB after which a connection drops messages, while the last shard alone got 30 MB/s. It now gets 90 (computed, not measured) |
| Ask one source for all ranges before the next source | Would fetch an old range from a peer before the newest one from another site |
| Followers ask each other first | Not built: they fetch in step, so each would refuse the other |

A round offers the ranges in order of urgency to every source. A source that times out is left out until the next round, which asks it for another range.
The limit of archive requests counts a peer once per round, or one that refuses quickly would use up the requests of one that is slow.

An archive is read oldest first. In a biased seed, a replacement asked for its newest range after each page of the oldest, both having expired, and so got one page per two round trips.
The newer range now counts as refused by that source for the round.

## Results

`HistoryFetchScenarioTest` has these cases, with pages of 1 KiB.

| Case | Before | After |
|---|---|---|
| Pages sent but not stored after 20 s at 500 B/s, and at 2,000 B/s | 282, 548 | At most 16 |
| A snapshot at 1,500 B/s | Not installed in 20 s | Installed |
| A snapshot of 15 chunks from another site | One round trip per chunk | 3 round trips |
| Requests to an archive, with two expired ranges | 35 | At most 20 |
| Pages beyond the ranges on a healthy link | Some | 0 |
| A replacement's nodes after the loss of its leader | A second without a page | Pages in every second |
| Its followers, 1.5 s after the leader has the history | Gaps, also with every other change | Complete |

## The cost of a small page

With all of that, seed 41003892 at 3e6963fe still missed the limit, and 3 of 680 other seeds needed over 15 s. None stalled. It had 57,000 events to copy, and its source was busy.
A read was charged for 128 KiB although the simulator's pages have 1 or 2 KiB, so a busy node served 0.25 MB/s instead of its 16. The charge now shrinks with the page, to
at least a sixteenth. **That changes nothing in production, and makes simulated transfers faster.** The faults that limit or drop history pages still keep replicas incomplete for long.
The larger shared window landed at the same time, and the two were not measured apart.

## Wrong guesses

My first guess for seed 33000280 was that the replica discarded good pages. They had not arrived: the simulated link still held its queue.
I found the third cause only because the test of the second still failed after its fix.
