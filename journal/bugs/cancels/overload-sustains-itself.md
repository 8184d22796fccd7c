# An overload with many cancels sustained itself after the load had ended

**Partly fixed.** With 2,190 sessions the overload ends within 20 s. With 10,300 it still lasts for minutes.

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

**Cause 3, open: handshakes for clients that have left.** Every session with an overdue cancel opens a relay session, and a link gives up after 10 s of silence.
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
