# An overload with many cancels sustained itself after the load had ended

**Partly fixed,** in two steps. An overload of about 10,300 sessions now ends when its backlog of cancels is served. That took 13 to 21 s in most runs, against a target of 20, and [longer](#still-open) in two cases. [The second step](#the-remaining-causes) follows the first.

**Symptom.** Three sites of one node were offered 1,000,000 requests/s for 5 s, among them 550,000 cancels from 10,300 sessions:

    mulberry bench --workload quotes --rate 100000 --duration 5s --nodes-per-site 1 --no-warm-up --shared-cpus \
        --threads 4 --node-setting cores=1 --node-setting log_mib=256 --output-directory out

Three minutes later 179,017 cancels were unanswered. Site a's acceptances had fallen from 4,100 to 90 a second. No site answered a digest query, so `bench` read no
history and reported all 17,459 received fills as `LOST_FILL`. That run proves nothing about them. Each of the five runs below that ended read its history, with equal
digests and no violation but `LATE_CANCEL`.

**Reproduction.** It needs clients that are faster than the nodes. With all processes on eight CPUs, the unchanged build answered its last cancel after 17 s,
and after 126 s while other jobs starved the generator. With the relay's change alone it took 34 s. The differences are the host's. So the three nodes were confined to two CPUs at the open.
Each row is one run on a busy host, mostly beside another row's run.

| Build | Result |
|---|---|
| 0.6.0 | Stopped after 300 s without having recovered. Node a1 failed 57,000 handshakes, and still received about 12,000 requests/s |
| Before the changes | Stopped after 270 s without having recovered. No handshake succeeded at a1 for 75 s. Later the shard loops had little to do, and the gateway scanned |
| The relay's change alone | Stopped after 130 s. 60% of the gateway's samples were in the scan |
| Both, with the interval taken from all of the loop's commands | Connections back to normal after 170 s, last cancel answered after 193 s |
| Both, as kept | Connections back to normal after 140 s, last cancel answered after 170 s |

**Cause 1, fixed: the scan of overdue cancels.** `CommandQueue.expireCommands` visited every waiting command of each shard every 100 ms, and cancels never expire.
It had 83% of the samples of one gateway loop. The cancels were held until their sessions' streams started. That is background work, with 250 µs of an iteration,
so long iterations starve it; this step is inferred from the code. The interval is now 10 µs per overdue cancel, estimated for the loop, and at least 100 ms.
The cost: while a shard has overdue cancels, the 2 s timeout of its orders is noticed up to 1 s late per 100,000 commands in the loop.

**Cause 2, fixed: the relay's sessions.** `CancelRelay` closed its session after 3 s without an acceptance, connected to the other site, and sent every copy again.
That was 37% of the client threads' samples, and the gateway keeps the cancels of a closed session. It now adds a session to the third site and keeps the first. It replaces one
only if that has closed, has had a rejection, or holds a mass cancel that needs no relay any more. Its gain alone is not measured.

**Cause 3: handshakes for clients that have left.** Every session with an overdue cancel opens a relay session, and a link gives up after 10 s of silence.
The listen queues held up to 4,077 connections, and a node worked through 200 to 400 handshakes a second, which all failed. It then computes each handshake after its client's timeout. Before the changes, that took as
much CPU as the shard loop. With both changes a1 still failed 21,000 and 26,000 handshakes. This has no test.

The design that should remove it follows. [Its first two parts are built](../../decisions/handshake-queue.md), in another form.

- The node accepts at once, queues the connections itself, serves the newest first, and closes those older than a few seconds before any cryptography.
- The client's backoff after a logon timeout grows beyond its present 640 ms, with jitter, and a process limits its concurrent handshakes per node.
- Overdue cancels get a queue of their own that no timer scans, which would also restore the exact timeout of orders.

**With the handshake queue.** The command above ran again on four CPUs that other jobs also used, at a load average of 30 to 70, with the nodes confined to two. Each row is one run.
The nodes and the generator got far less CPU time than in the first table, so the times do not compare with it, and do not show that the queue ends the overload sooner.

| `--rate`, instruments, sessions | Result | Failed handshakes at a1 |
|---|---|---|
| 12,000, 3,000, 2,190 | Every request was answered 17 s after the load. 23,359 violations, all `LATE_CANCEL`, and equal digests | Not read |
| 100,000, 60,000, 10,300 | Stopped after 5 minutes. After 4, a1 still received 15,000 requests/s | 1,934 |
| 50,000, 10,000, 10,291 | Stopped after 4 minutes, with 280,000 events not imported at a1. Its threads and the generator's mostly waited for one CPU | 2,979 |
| The same, with the generator on the other two CPUs | Stopped after 5 minutes. Each generator loop had got 20 s of CPU time, and the sessions were still reconnecting. a1 had imported everything | 3,330 |

A further run had a build in which each poll of a shard listed all accounts. A profile of a1 found that, with 71% of the samples; `AccountLoadScenarioTest` now tests it.
`bench` now reports a history that it cannot read as `UNREADABLE_HISTORY`.

**Wrong guess.** We first blamed the relay alone, and then the history reads of repeated cancels. Node a1 repeated only 1,236 answers in the stuck run.

**Tests.** `OverdueCancelsTest.reviewsAtMostOneOverdueCancelPerTenMicroseconds` and `CancelRelayTest.slowSitesGetOneCopyEachAndTheFirstCanStillAcceptIt`.

## The remaining causes

The same command ran on 0.7.0 with counters for every reason of a disconnection, and with profiles. The nodes were confined to two CPUs, and the generator had six others.
**The earlier guess, that handshakes sustain the overload, was only a part.** Seven mechanisms each turned delay into more work:

| Cause | Evidence in 0.7.0 | Fix |
|---|---|---|
| A gateway iteration handled 500 requests of every busy account, and every ready socket. The ring from the shard loop then got 1 ms, and a peer's connection one read | Iterations of seconds. 63 subscriptions of one gateway ended in the first 6 s, and each then replayed 3,400 streams and resent its commands | An iteration serves 512 sockets, and 32 requests of an account once it has handled 4,000. Waiting input gets a third of the loop, a ring with a backlog half, and a peer 64 reads (`GatewayContext`, `Inbox`, `InputBatch`) |
| The accounts' windows added up to 136,000 commands in the leaders' queues, so a trader's single cancel waited behind them | All 9,000 traders opened two relay sessions, and the generator ran out of descriptors | `CommandWindows` shrinks all windows while the loop has 8,192 commands in flight |
| The relay copied every overdue cancel to both other sites, which were overloaded too | 1.1 million copies in 6 s | A window for each site, which grows only with fast acceptances, and is 2 while the own site works through its backlog. A relay session has no standby |
| Handshakes took a third of a node's CPU time | 3,000 relay sessions per node | 50 a second and thread while requests take over 1 s (`NodeHealth.isOverloaded`) |
| **Why live sessions disconnected:** a heartbeat waited behind its connection's unread requests, so the client gave up after 10 s. The node would likewise have logged out, after 15 s, a session that it did not read | 198 disconnections in one sample of 3 s. Each resent the session's whole backlog | The node sends heartbeats of its own to such a session, and does not count it as silent, unless it has cancel-on-disconnect |
| A resent order may have run, so the library retried its refusal every 100 ms until the request timeout | 50,000 refusals a second at one node, 25 s after the load | `OverloadRetries` sends rounds whose size follows the acceptances |
| The scan of overdue cancels was a tenth of the loop only if the loop had a whole CPU | 110,000 reviews a second at a fifth of a CPU | No scan passes a cancel while the leader answers. An order behind one expires when it is released |

**Results.** One run each, on a host with other work. The time runs from the end of the load to the last first answer, within the 3 s between samples.

| `--rate` | Cancels | Build | Result |
|---|---|---|---|
| 20,000 | 0.55 million | 0.7.0 | Stopped after 35 s, with 6,500 connections at a1 instead of 3,372, and 14,000 refusals a second |
| | | Without the limit of sockets and the last form of the heartbeats | 16 s. Equal digests, and 51,745 violations, all `LATE_CANCEL` |
| | | With all seven fixes, three runs | 13, 21 and 21 s; the first was stopped before its check. The others had equal digests, and 78,581 and 66,926 violations, all `LATE_CANCEL` |
| 100,000 | 2.75 million | 0.7.0, except that its relay had no standby | Stopped after 97 s, with 5,800 connections and no progress |
| | | Heartbeats from the sweep | 56 s, with 227 disconnections |
| | | Heartbeats only without other output | 59 s, with 266 disconnections |
| | | With all seven fixes | No session disconnected. Stopped after 52 s, with 126 relay sessions left at a1 |
| The same, with five CPUs for the nodes and three for the generator | | 0.7.0 | 22 s, with up to 6,438 connections at a1. 103,499 violations, all `LATE_CANCEL` |
| | | With all seven fixes, two runs | 15 and 17 s, with up to 4,350 connections. 187,956 and 259,916 violations, all `LATE_CANCEL` |

In the last two rows the generator lagged by up to 18 s with 0.7.0, and by 8 to 10 s with the fixes. `LATE_CANCEL` counts from the actual send, so those counts do not compare.
The sites had converged 36 s after the load with 0.7.0, and 21 and 37 s with the fixes. The gain of each single fix is not measured.

**Failed attempts.**

- A budget for waiting input in rows, computed from the elapsed time, made iterations longer. A starved loop needs 13 times the nominal time for a row, so the slice is now measured.
- The first heartbeats came from the sweep of sessions. That is background work, and took over 10 s per round: 227 sessions still disconnected.
- The second came only after 100 ms without output. A dealer always gets fills, which the library does not count as answers.
- A relay window that only followed the other site's speed grew in an overload too, because fair queueing serves a new session quickly. In virtual time it added 54% to the requests, against 21% with the window of 2.
- The relay's window and the loop's window without the rest: the subscriptions still timed out, and the run had not recovered after 70 s.

**Two regressions of the first version,** found by an independent tester (a model), are fixed and have cases in `AdmissionTest`. The timer of an input backlog kept running after the backlog, so an idle node refused 2,991 of the
next 4,000 posts. And one account's wait for its own window counted as an overload of the node, which dropped 162 of 400 logons of others. After its first fix, ten accounts that filled the loop's window still dropped
156 to 159. Now no wait at the gateway counts. The test of the detection had asserted that case, so it now sends 15 cancels from each of 98 accounts instead of 110 from each of 20. The runs above precede this change.

**Costs.** While a site is working through a backlog of cancels, few of them reach the other sites early; a mass cancel always does. A session without a standby reconnects more slowly to an overloaded node.
No format changes. Clients of 0.7.0 accept the node's heartbeats.

**Tests.** `OverloadScenarioTest` gives simulated leaders a finite speed. Without the fixes its sites receive 51% more requests than were sent, and a trader's cancel takes 12 s; with them about 14% and 2 s.
Its first bound for that cancel, 2 s, failed after later changes; it is now the relay's 3 s.
`CancelRelayTest`, `OverloadRetriesTest`, `FairnessTest`, `AdmissionTest`, `MemoryLimitTest`, `InboxTest` and `HandshakeQueueTest` have a case for each cause. The limit of 512 sockets has no test, and that of the 64 reads checks only the bytes.

## Still open

- **The backlog itself.** A cancel is never refused, and each is committed at three sites. At `--rate 100000` the three shard loops used over 70 CPU seconds, so two CPUs need over 35 s whatever the rest does.
- **An overload that meets a fault.** Nine nodes on 32 CPUs ran `quotes` at its default rate for 10 s. About 6 s after the load the shared disk hung for all nodes, and then the generator paused together with its link emulator.
  Leaders changed and sessions moved. After 160 s the nodes were almost idle, but `bench` still waited, and the run was stopped without a report. One gateway still refused 20 requests a second as `OUTCOME_UNKNOWN`.
  The likely cause is that each resent cancel gets its repeated answer from a search of the history. A shard runs two at a time, and a search fails if any step waits 5 s. This is not proven, and has no test.
