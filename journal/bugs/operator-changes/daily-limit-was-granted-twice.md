# A firm filled twice its daily limit: after a restore, a first limit, or a new time zone

**Found by** independent testers (models).

| Case | Cause |
|---|---|
| A venue was restored from the previous evening's backup, and the firm filled its limit again | The day without shares was counted from the `VENUE_RESTORED` event, which is stamped just after the shard's last backed-up event |
| A first limit was set while site c was cut off. The firm filled it at c, and again after the heal | A shard counted fills only while it knew a limit |
| A New York schedule was loaded after midnight UTC. That date got two limits, and the next none | A day that had begun never ended, so fills of the earlier date were charged to it. A move to the east likewise forgot the fills since the new midnight |
| A leader's clock was 180 days fast for 2 s, in the hour before local midnight | The UTC offset came from the unchecked wall clock, so summer time started the next day |

**Fix.** The offset follows a checked wall time, or else the shard's last timestamp. The bootstrap gives each shard the time of the restore's control change. The first checked wall time caps it, in case that host's clock was fast.

From rules version 7 every shard counts the fills of every firm. Without a limit that leaves a negative balance, a debt. After a first limit the pool *counts*: it has nothing available until it has paid each
shard's debt, and each peer has reported that it has none. The existing exchange then moves allowance to the debts. A new time zone starts the day again under a new id, which resets the links' totals.
Each shard keeps, as a debt, its use of the current and the previous day if the new zone gives their last fill the current date, and the pools count again. What a lost site had fetched is then unknown,
so on the day of a retirement that count does not end.

| Rejected | Why |
|---|---|
| Stamp `VENUE_RESTORED` with the restore's time | That clock is unchecked. A fast one would push every later hybrid timestamp into the future |
| Count from the moment of the command | A site that hears late would need each firm's fills by time |
| Treat a first limit as a reduction | A replacement never settles a reduction, so a first limit would stop the firm on that day. It would not cover the site's own shards either |
| Let the other sites use their thirds while one is uncounted | Sites that know the limit would exceed it |
| After a move to the west, refuse orders until the begun day returns | A venue that is set up on an American evening could not trade until midnight, with nothing used |

A second tester broke the first version. A site that missed both a removal and the next limit did not count, and its word ended the others' counts. A limit now carries the number of its activations, and a pool
takes the word only of a shard that knows the latest. A change of zone that began no day also erased the previous day's count, which a second change then needed. The fills that release 0.7.0 made without a limit are [recounted from the history](first-limit-omitted-fills-before-the-upgrade.md).

**Test.** `DailyLimitScenarioTest`. The simulator's checker now takes the limit, the zone and the date from the operator's changes and the fill's timestamp, and sums the fills from before a limit too. Half of
the seeds with limits set the first one amid faults. Seed 320 then showed that a new zone cannot recount a day that ended under rules version 6, so a shard that returned to such a day counted the whole limit as used, until the recount replaced that.
The checker at first excused that, and had lost its rule that a new day begins; a reviewer (a model) found both.
The Spin model does not cover the count.

**Cost.** A limit that is set at noon counts the morning. After a first limit or a new zone, the firm's orders wait for one round trip, or expire while a site or a shard is unreachable.
Each fill of a firm without a limit updates that firm's row, which takes 192 bytes in each shard. Allowance messages have one more byte, which release 0.7.0 ignores.
