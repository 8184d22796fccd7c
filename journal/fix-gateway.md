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
also removed MINA from the distribution.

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
