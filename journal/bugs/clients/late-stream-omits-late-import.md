# A late report stream omitted a partitioned site's fill

**Found by** an independent tester (a model), by reading. `LateImportScenarioTest` reproduces it.

**Cause.** A stream that [starts late](connect-without-a-shard.md) cut every origin log at the logon's timestamp. A partitioned site's fill has an older timestamp,
but arrives after the logon, and a stream that starts promptly delivers it.

| Option | Result |
|---|---|
| Cut the other origins some time earlier | A partition has no maximum duration |
| Each leader records its cursor over time | A node that started during the outage has no record |
| **Cut the local log by timestamp, and the others at its last `IMPORTED` event before that cut** | Chosen: the log already records what the site had |

**Cost.** A log reads only forwards, so the search goes back in doubling windows, as far as the last import. Imports that a shard could not acknowledge before
the logon, because it could not stamp, are delivered too.

**What remains.** An event is stamped when it is proposed. If the leader then loses its majority, the entry can commit at the end of the outage, after the logon, with a
timestamp before it. A late stream omits it. No log records when an entry was committed, and neither remedy is built:

| Option | Problem |
|---|---|
| Start some seconds before the last event that precedes the logon | On an idle shard, a new session gets fills that are hours old, and may book them again |
| Each replica records when it applied each index | The record is lost in a restart of the site, which is a common cause of the outage |

Persisting that record would not close it either. Take two runs in which the followers hold the entry and the leader then dies. In one, the leader got their
acknowledgements and reported the fill to an earlier session; in the other, it did not. The followers are in the same state, so a stream without a token
must repeat the fill in the first run or omit it in the second. The request precedes the logon in both, so it counts as earlier: the session's reads show it, and a
token delivers it exactly once. The scenario was an expected failure, and now checks those two.
