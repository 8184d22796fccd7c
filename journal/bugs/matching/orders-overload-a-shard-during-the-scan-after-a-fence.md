# Orders overloaded the hot shard during the scan after a fence

**Found by** the last benchmark of release 0.7.0, as [609,405 refusals in a partition](../../measurements/release-0-7-0.md#a-partition-of-60-s-and-its-heal), against 68,498 of 0.6.0.
An independent tester (a model) confirmed it, and suspected the pacing of the backlog.

**How it showed.** `open` at 150,000 orders/s, with site b cut off from 5 s to 65 s. Half of 598,426 refusals came at a and c from 7 s to 18 s, long before the heal. The other half came
at b, from 71 s until the load ended. In both periods the hot shard's leader spent up to 80% of its loop applying orders, and a cancel took up to 1.17 s.

**Cause.** A fence divides the reserve lazily, and until a scan has visited every posting, [each order first walks its book](order-misses-reclaimed-quota.md). That walk passes all postings
of which the site has no share, and a hot book in a partition has thousands. Release 0.7.0 made scans [background work](../../decisions/background-share.md), with a 24th of a busy loop. So the walks saturated the loop,
and a saturated loop slowed the scan that would have ended them. Site b learns of its fence at the heal, and went through the same. There the walk was 58% of the leader's samples, and 40 to 43% of each follower's loop.

**Fix** (rules version 7). Each posting that such a walk passes buys one step of the scan in the same entry, up to 1,024, whether or not the entry defers scans. All walks together thus
cost about as much as the scan, and a shard without such walks scans as slowly as before.

| Option | Result |
|---|---|
| Never defer this scan | Rejected on paper: it takes every loop at once, for seconds with ten million postings, and still gives a saturated hot shard only 128 steps per entry |
| Skip the walk at the fenced site | Rejected on paper: it leaves the half of the refusals that came at the voters |
| Remember in each book how far it is credited | Rejected on paper: a new column in every book, for a state that lasts milliseconds once the scan is paid for |
| **Walks pay for the scan** | No refusal at the fence, where the worst second's fill p99 fell from 187 to 23 ms. See [the runs](../../measurements/heal-at-the-peak.md) |

**Wrong guesses.** Everyone had read the refusals as those of the heal, and so blamed the backlog's pacing. The report has only their total; the nodes' counters by second showed the first half, and a profile the cause.

**Cost.** An entry can have 1,024 more scan steps. A cluster that is still on rules version 6 keeps the bug until its last site is upgraded.

**Test.** `ReclaimedReserveMatchTest.ordersThatPassStrandedPostingsCompleteADeferredScan`, at a voter and at the fenced site.
