# CPU per request in the client library and the gateway

With a connection per account, an order is three messages on its connection: the request, the fill and the confirmation. The kernel and TLS
take about 60% of a client's or a gateway's loop. The rest is a flat profile of cache misses on the session's objects, at about 200 ns each.

## The session logic

`SessionBenchmark` runs 9,400 sessions on one thread, without sockets:

```sh
java --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -XX:+UseParallelGC -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages \
  -Xms2g -XX:+AlwaysPreTouch -cp 'client/target/test-classes:cli/target/lib/*' dev.mulberry.client.SessionBenchmark
```

The variants ran under Shenandoah, at the same time on a busy 32-vCPU host. Figures are the thread's CPU time per order in µs, as median and range.

| Change | Runs | Before | After | Kept |
|---|---|---|---|---|
| A poll reads the standby and the timeouts only when they are due | 10 | 5.7 (5.3-6.7) | 4.9 (4.2-5.5) | Yes |
| The maps of futures are skipped until the first `submit` | 10 | 4.9 | 5.0 (4.4-6.1) | No |
| Queries and the report window are polled only when they are due | 10 | 5.0 | 4.9 (4.1-5.6) | No |
| An empty request table is not polled | 10 | 4.9 | 4.6 (4.1-5.6), but slower in five earlier runs | No |
| `Prefetcher` loads 22 objects through one array before each message | 5 | 4.4 (4.1-4.5) | 3.2 (3.1-4.5) | Yes |

Skipping single objects gained little, presumably because their neighbours share cache lines with them. What costs is the length of the chain of
dependent misses. Allocation stayed at 112 bytes per order, the caller's `Order` included. None of this was measured on a cluster.

## Fewer objects per message

**The benchmark above was wrong.** Its fills had no quantity, so none matched its order, and each session's table only grew. It now matches them, delivers
a fill 50 orders after its order, while the session is still cached, and takes the argument `generated` for the library's ids.

| Change | What a message no longer reads |
|---|---|
| `SmallLongMap` holds one entry in its own fields | The object, keys and values of five hash tables |
| One flag, which each collection of a rare state sets when it gains an element | The uncertain, delayed and unverified requests: 12 objects |
| Two flags in `SessionCore` | Queries, the stream start, the report window and the cancel relay |
| `ResendDetector` knows its highest id | 64 recent ids, in eight cache lines |
| The latest generated id has fields of its own, and the process's sequence is a compare-and-set | Two hash sets, a binary search and a lock of all threads |
| Input prefetches 13 of the 22 objects | Those that only a request needs |

Thread CPU per order in µs, in three runs of four variants at a time, on a busy VM where a cache miss took about 300 ns. Both builds ran the corrected benchmark.

| Ids | Collector | Before | After | Change of the median |
|---|---|---|---|---|
| Counter | Shenandoah | 11.7, 10.3, 12.0 | 8.8, 6.7, 7.4 | -37% |
| Counter | Parallel | 8.3, 8.2, 8.2 | 5.5, 5.7, 5.8 | -31% |
| Generated | Shenandoah | 14.0, 12.7, 12.8 | 9.6, 9.2, 9.3 | -27% |
| Generated | Parallel | 10.2, 9.5, 8.3 | 7.1, 5.9, 6.1 | -36% |

The changes were not measured apart: the host's noise exceeds any one of them. The generator went from the first row's "before" to the last row's "after",
which is 48% less although it now [generates its ids](../decisions/bench-request-ids.md).

**Not built: a ring of flat rows without allocation.** A new `PendingRequest` lies beside the caller's `Order` and is still cached when its answer comes, whereas a
session's ring would be one more cold line. Answers of different shards also arrive out of order, and a cancel can stay for minutes. So an order still allocates 128 bytes, which
[causes no collection](generator-tail.md). Sharing clock reads would save about 50 ns, and a listener that blocks would make the next poll mistake its time for the node's silence.

What remains is about 20 misses per order, on objects of different classes. Fewer would need sessions laid out as rows of shared arrays.

## Writes

Counts of writes on a busy host follow its delays, so `DealerWritesTest` counts in virtual time. One dealer at its share of the peak gets 5,642 reports.

| Change | Writes | Kept |
|---|---|---|
| None | 2,776 | |
| A report that cannot be a first answer waits like a confirmation | 2,681 | Yes |
| Other sites' fills also wait 12 ms instead of 4 | 2,530 | No: under 2% of a gateway's writes, and dealers hear of fills 8 ms later |

A trader sends an order every 60 ms, so its confirmation cannot wait for the next answer within the 90 ms target. Heartbeats of standbys and stream
positions are under 1% of the messages by their intervals. A socket is read once per event, so there are no empty reads to remove.
