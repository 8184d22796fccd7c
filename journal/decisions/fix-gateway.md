# A FIX gateway that can crash

## Problem

A FIX session has its own sequence numbers, sent messages and order state, beside the venue's report cursor. If a crash leaves
these out of step, the client misses a fill, gets one twice, or has an order placed twice.

## Options

| Option | Why not |
|---|---|
| QuickFIX/J's file store, and a cursor file | Two stores cannot commit together, and the file store syncs each message by itself |
| Our own journal of inputs, replayed at start | It needs compaction, indexes and torn-write recovery: a second storage engine |
| **One SQLite transaction for everything, with all output held until its commit** | Chosen |

QuickFIX/J runs only the session protocol, on our Netty event loop. Its own acceptor runs timers and messages on different
threads, which leaves no point at which to commit. It also resets the store on a Logon with ResetSeqNumFlag *before* it asks
the application for the credentials, so anyone could wipe a session's resend store. We authenticate at the venue first. This
also removed MINA from the distribution. Since 0.5.0 the gateway has [its own session layer](fix-sessions.md).

The price is two more fsyncs on the way to a fill, one in each direction. The first could go if the request id were derived from
the ClOrdID, but ids must rise and ClOrdIDs are arbitrary text.

An order whose outcome is unknown is settled by cancelling it. The venue either reports its fills first or guarantees that it
never runs, so FIX needs no "unknown" state.

## What went wrong

- After a crash both sides can have a sequence gap. Philadelphia discards a ResendRequest that is itself out of sequence, and
  the gateway then waited for ever. We tried QuickFIX/J's redundant resend requests. All 8 crash runs then ended in a
  disconnect, so we went back to the standard behaviour. Such a client has to log on once more after it has closed its own gap.
- We limited the age of orders that the *gateway* resends and forgot those that the *client* resends. The audit found that an
  order lost with its connection would be placed hours later at its old price. OrigSendingTime is now checked.
- The gateway never sent a heartbeat or timed a client out, so cancel-on-disconnect missed a dead peer. QuickFIX/J sets an
  acceptor's interval in the MINA handler that we had removed.
- A dealer's replace with an unknown outcome was rejected, although it could still run. Its posting is now cancelled first.
- After a move to another site, 1,342 void fills were never busted. The resume token, saved every 10 s, preceded the cut-off, so the
  venue saw nothing lost. The logon now also names the last reported events.
- A pending replace and an accepted mass cancel were closed on answers that a lost site can void. A posting whose remainder was all
  in doubt stayed open, because the venue ends it without a report.
- A cancel that was resent after a crash could get a second final report, which we answered with an OrderCancelReject.
- A long replay overflowed a queue: see [flow control](report-flow-control.md).

## Speed: a redo log in front of SQLite

The first version ran about 15 statements, the JSON and the fsync of every order on its one event loop.
Now the loop changes rows in memory, a second thread syncs them to the nodes' kind of write-ahead log and releases the output, and a
third applies them to SQLite every 200 ms. SQLite still provides the indexes and the retention, so this is no second storage engine.

Two alternating runs of `FixGatewayBenchmark`, 3 s per rate, on a host with a load average above 30. Latencies are in ms.
The parts of the change were not measured separately.

| Orders/s | Before: p50 | p99 | After: p50 | p99 |
|---|---|---|---|---|
| 1,000 | 3.6, 6.3 | 11, 21 | 2.2, 3.0 | 4.5, 6.5 |
| 6,000 | 70, 78 | 162, 153 | 2.5, 4.7 | 8.6, 14 |
| 12,000 | saturated | | 4.3, 8.4 | 26, 38 |
| 20,000 | | | 5.6, 34 | 134, 228 |

A third run, under a profiler, had p99s of 8.9, 14, 82 and 148 ms, and was saturated at 28,000/s. At saturation the loop takes
43 µs per order instead of about 130, the log thread 19 and the database thread 38, which gives about 23,000 orders/s.

The roofline for one loop is QuickFIX/J's parsing and formatting. That is a quarter of the loop's profile, so we estimate 13 µs per
order, or 75,000 orders/s. The rest is socket writes, the tree maps of `RecentRows`, and one query for each ClOrdID and each
confirmation. Removing those gains little until the database thread is faster too, as with one row for many messages. Neither was tried.

## Speed: a socket thread

Sockets and TLS were over a third of the loop's profile, so they moved to their own thread. Three pairs of runs, each pair at the same time
on a busy host; p99 in ms.

| Orders/s | One thread | Socket thread |
|---|---|---|
| 1,000 | 11, 21, 6.9 | 11, 20, 6.7 |
| 6,000 | 18, 23, 16 | 14, 21, 15 |
| 12,000 | 50, 40, 33 | 24, 39, 26 |
| 20,000 | 191, 283, 381 | 91, 538, 282 |
| Loop µs per order at 28,000 | 47, 43, 45 | 37, 45, 43 |

It stays for the small gain up to 12,000 orders/s. The first pair suggested a higher saturation rate, and the others did not confirm it:
the profile had covered all rates, and a saturated loop already batches its writes. What remains is flat: SQLite queries
18%, QuickFIX/J 31%, and the recent rows 11%.

Two other changes had one run each and were dropped. Hash maps in `RecentRows` took 37 µs per order against 34. With ZGC, meant to
remove G1's 9 ms pauses, the gateway fell 4 s behind at 6,000 orders/s; the cause was not examined.

## Speed: a separate process, and less work per order

The benchmark had run the gateway inside the load generator's JVM. It now starts the real command. Each row below adds one change to
the row above, and is one run with two or three steps of 5 s at 20,000 orders/s. The host had 32 cores and a load average of 25 to 70,
so CPU times are comparable and latencies only roughly. A saturated gateway batches more, which lowers its socket time.

| Change | Loop µs per order | Log | Database | Sockets | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| 0.4.0 | 44-48 | 20-22 | 39-40 | 19-22 | 26-132 | 84-482 |
| Own session layer, parsing on two socket threads, messages stored in blocks | 42 | 25-27 | 34-35 | 42-45 | 8.7-13 | 51-61 |
| Shenandoah on 2 GiB of huge pages, where G1 paused for 12 to 27 ms every 1.6 s | 41-42 | 26-27 | 32 | 47-48 | 5.3-5.9 | 20-21 |
| Recent rows dropped by generation, and a known unused range of ClOrdIDs | 32-33 | 26-28 | 32-34 | 50-51 | 4.1-4.7 | 18-25 |
| Parsed fields copied to arrays (under a profiler) | 26-30 | 22-27 | 29-31 | 37-48 | 4.5-13 | 43-113 |
| JSON without reflection, compressed blocks, no delete of a fill that was never inserted | 29-32 | 20-22 | 28 | 46-51 | 4.3-5.3 | 19-140 |

The roofline for latency is the venue's answer plus two syncs. At 1,000 orders/s the medians were 0.87 ms for the venue, 0.40 and
0.47 ms for the two commits, of which a sync takes 0.28, and 0.32 ms for the three other hand-overs between threads.

We expected our own session layer to halve the loop's time. It took a tenth off: the loop is bound by cache misses on objects that
other threads wrote, and by tree maps. Huge pages did not change that either.

At 20,000 orders/s the p99 of a redo log sync rose from 0.7 to 2-3 ms, which we attributed to SQLite's commits of several MB. Commits
of 400 KiB made the database thread fall seconds behind on the shared disk. Commits of 700 KiB, given up when a batch runs late, cost
it 31-36 µs against 28, with p99s of 19-86 ms against 19-140. That is within the noise, so they are off. `-Dmulberry.fix.pacedCommits=true`
turns them on.

Not tried: a parser of our own, for about 10 µs per order on the socket threads, and spinning instead of parking.
