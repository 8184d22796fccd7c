# A first daily limit on the day of the upgrade omitted the fills under 0.7.0

**Found by** an independent tester (a model), on real processes. A firm filled 90,000 under release 0.7.0. After the upgrade it got a limit of 90,000, and filled that again.

**Cause.** Rules version 6 counts a firm's fills only while it has a limit, and the engine keeps no other trace of them.

**Fix.** Each shard records the timestamp of its last event under the earlier rules. Up to that day, its leader sums each limited firm's fills of the day in its own origin log (`FillRecount`), and proposes
what that exceeds the engine's count by, at the same index. The shard takes that as a debt, once per day and time zone. After a first limit or a new zone, a shard does not report itself as counted before that, so the firm's
orders wait. This replaces the rule that a new zone which returns to such a day counts the whole limit as used.

| Rejected | Why |
|---|---|
| Count the whole limit as used on that day | It stops a firm that has not traded |
| Refuse a first limit on that day | The firm would have no limit at all |
| Sum the fills in the command line | Other operator clients would not, and the limit would not be in force during the scan |
| Recount every firm at the upgrade | A venue without limits would read a day's history for nothing |
| Make a limit from before the upgrade wait for its recount too | Every limited firm would stop during the upgrade. What is missing there is only what 0.7.0 never promised to count: the fills before the limit |

**A wrong first version.** A row's initial 0 meant both "not recounted" and the day of a firm that had not traded since the upgrade, so its count did not wait. Only the test with a missing archive showed that, because
the other recounts ended before the first order arrived.

**Test.** `UpgradeDayLimitScenarioTest`. The simulator's checker now sums the fills under earlier rules too, for a firm that gets its limit after the upgrade. It fired in three of those scenarios without the fix.

**Cost.** Only on the day of the upgrade, and only for limited firms: each shard's leader reads its own events of that day once, as background work, and again for each later first limit. The firm's orders wait or expire
meanwhile, for at least a second. That time was not measured on a large history. A fill is valued under its instrument's current price type. One new engine command; no event or message changed.
