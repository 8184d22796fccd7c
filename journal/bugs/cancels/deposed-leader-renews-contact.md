# A deposed leader kept a cancelled posting from being suspended

**Found by** a reviewer (a model), by reading, while it judged [an alarm of the audit](../../verification/fill-after-suspension-timeout.md). It is not the cause of that alarm. An independent tester (a model) then showed it on real processes: 5 of 7 tries filled late on 0.7.0, by up to 1,085 ms, and none with the fix.

**Symptom.** The home's leader was paused. The other two nodes, which were cut off from everyone else, elected a leader and accepted a cancel. The first resumed after 1 s. Another site then filled the posting
more than its suspension timeout of 2 s, plus 100 ms, after the cancel.

**Cause.** A heartbeat says that the home's log ends at an index now, and the timeout counts from the last such heartbeat. A leader counts unanswered intervals and not time, so after a pause of any length it led, and said so, for another 300 ms.
By reading, `fast_failure_detection` opened the same gap without a pause: a successor is elected after 85 ms.

**Fix.** The heartbeat has a flag, and then does not count for suspensions. The leader sets it while a majority has more than two heartbeats unanswered, and after a stall of 100 ms until it has committed a new entry.
An idle shard proposes an empty one. An acknowledgement would not do, because it may have waited in the socket through the pause.

| Other option | Problem |
|---|---|
| Send no heartbeat, or report the site as silent | A busy leader that stalls often would be unreachable for quota, and then fenced |
| Commit an entry before every heartbeat, which is exact | 640 log entries a second at an idle site |
| Step down after a stall | Every pause of a whole host would cause elections |

**What bounds it.** A leader that is cut off from its followers sends unflagged heartbeats for up to 150 ms. That is within the promise if its successor waits for 85 ms or more. By reading, the promise can still be missed by about 0.1 s
if the followers elect at once because both connections were reset, or with `fast_failure_detection` if a stall under 150 ms coincides with the cut.

**Cost.** One entry per idle shard after a stall. A site of release 0.7.0 ignores the flag.

**Tests.** `DeadlineScenarioTest.heartbeatsOfADeposedLeaderAreNoContact` and `idleHomeIsInContactAgainAfterAllItsNodesWerePaused`.
