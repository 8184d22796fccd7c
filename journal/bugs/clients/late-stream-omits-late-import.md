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

**Still open.** An event is stamped when it is proposed. If the leader then loses its majority, the entry can commit at the end of the outage, after the logon, with a
timestamp before it. A late stream omits it; the scenario's expected failure shows this. No log records when an entry was committed, and neither remedy is built:

| Option | Problem |
|---|---|
| Start some seconds before the last event that precedes the logon | On an idle shard, a new session gets fills that are hours old, and may book them again |
| Each replica records when it applied each index | The record is lost in a restart of the site, which is a common cause of the outage |

A complete fix must persist that record, or stamp each entry with its leader's commit index and accept the repeats of the first option after a restart.
