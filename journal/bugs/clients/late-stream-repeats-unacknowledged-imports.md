# A late stream repeated fills that its site had reported long before

**Found by** an independent tester (a model).

**Symptom.** A site that could not stamp imported and reported 20 fills. A dealer logged on there 5 s later, without a token and while the leader was paused, and got them as new reports.

**Cause.** A [late stream](late-stream-omits-late-import.md) starts at the last `IMPORTED` event before the logon, and a site that cannot stamp logs none.

**The first fix** made the gateway's own cursor at the logon a second lower bound of the start. It stays, because it needs no clock and also works during an upgrade. But a gateway whose feed was down has no such cursor, nor has one to which the session moves.

**A wrong guess** was that such a site has no time of arrival to record. A node imports only if it has reference time, and each entry carries its bounds, stamped or not.

**Fix.** From rules version 7, an entry that leaves imports unacknowledged records the upper bound of reference time and the ends of the logs in `ImportArrivals`, at most one row per 500 ms. The rows are replicated, so they
survive a restart. An upper bound never makes a new event count as earlier. Two more clocks were wrong for this purpose:

- An unstamped entry carried the later of reference time and wall time, for the mass cancels of rules version 5. With a wall clock an hour fast, every import then counted as new. Version 7 logs reference time alone.
- A gateway without reference time took its wall clock for the time of the logon. An hour slow, it replayed an hour of fills, and by reading, a fast one omitted new ones. It now counts back from its estimate at the time when it asks the leader.

| Other option | Problem |
|---|---|
| Each replica notes the time in memory | Lost in a restart, which is a common cause of a late start |
| Cut by the imports' own timestamps | Omits the fills of a partitioned site, which arrive late |
| Keep every row | 14 MB per node and hour of a clock fault, in every snapshot |
| Refuse a start before the oldest row | A reference time that was too high for hours would log out sessions until that time had come |

**What bounds it.** A table of 16,384 rows drops every second row of its older half. A stream that starts after over 68 further minutes of such imports is therefore cut less finely: at 1 s at first, and twice that per 34 minutes.
An uncertain reference time widens the start by its uncertainty, and a node that has no estimate at all still uses its wall clock.

**Cost.** One comparison per entry. At most 512 KiB per shard, after hours of imports without a clock.

**Tests.** `LateImportScenarioTest.lateStreamOmitsAnEarlierImportThatItsSiteCouldNotAcknowledge`, `wrongClockOfAGatewayWithoutReferenceTimeDoesNotMoveTheStart` and `ImportArrivalsTest`.
