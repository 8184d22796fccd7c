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
the logon, because it could not stamp, need [a record of their own](late-stream-repeats-unacknowledged-imports.md).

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

## Proof that no stream without a token is exact

An independent review (a model) accepted this argument. It assumes that the old leader is also cut off from the client and the other sites, and that the logon must complete during the outage. The claim is that no rule for the start of a stream has all three of these properties:

1. It delivers each event that the site commits after the logon.
2. It delivers no event that the site reported more than a fixed time before the logon.
3. It starts once a majority of the shard's replicas work, whatever has happened to the others.

Let L lead, and let F and G hold an entry e that L has sent them. From then on nothing from L reaches F or G. In run 1, L gets F's acknowledgement, commits e and reports it. In run 2, that
acknowledgement is lost. In both runs F and G cannot reach each other for longer than the time of property 2, a client then logs on at F, and F is then elected and commits e.

Run 1 committed e before the logon, so property 2 forbids it. Run 2 commits e after the logon, so property 1 requires it. F, G and the client have received the same messages at the same times in both runs, so they
decide alike, and by property 3 they must decide without L.

- L need not have failed. It may be running behind a cut that outlasts any timeout, and F cannot tell that from a crash.
- Logging a commit record before each report moves the doubt to that record: F holds it in both runs, and L reports in only one. It would also add a round of replication to every order.
- If L answers in time, it could say which run this is. That would make the omission rarer, but a client cannot rely on it, so the manual's limit would stay as it is. It is not built.

The product gives up property 1, for requests that were in flight when the outage began. Giving up property 2 instead would hand a new session fills of any age, such as the last one of a shard that was idle for hours before its site restarted.
The omitted request was sent before the logon, and the session's reads wait for its stream, so they show the request. An application that reads its state after `connect` and then applies the stream misses nothing.
