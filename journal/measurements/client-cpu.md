# CPU per request in the client library and the gateway

With a connection per account, an order is three messages on its connection: the request, the fill and the confirmation. The kernel and TLS
take about 60% of a client's or a gateway's loop. The rest is a flat profile of cache misses on the session's objects, at about 200 ns each.

## The session logic

`SessionBenchmark` runs 9,400 sessions on one thread, without sockets:

```sh
java --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -XX:+UseShenandoahGC -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages \
  -Xms2g -XX:+AlwaysPreTouch -cp 'client/target/test-classes:cli/target/lib/*' dev.mulberry.client.SessionBenchmark
```

The variants ran at the same time on a busy 32-vCPU host. Figures are the thread's CPU time per order in µs, as median and range.

| Change | Runs | Before | After | Kept |
|---|---|---|---|---|
| A poll reads the standby and the timeouts only when they are due | 10 | 5.7 (5.3-6.7) | 4.9 (4.2-5.5) | Yes |
| The maps of futures are skipped until the first `submit` | 10 | 4.9 | 5.0 (4.4-6.1) | No |
| Queries and the report window are polled only when they are due | 10 | 5.0 | 4.9 (4.1-5.6) | No |
| An empty request table is not polled | 10 | 4.9 | 4.6 (4.1-5.6), but slower in five earlier runs | No |
| `Prefetcher` loads 22 objects through one array before each message | 5 | 4.4 (4.1-4.5) | 3.2 (3.1-4.5) | Yes |

Skipping single objects gained little, presumably because their neighbours share cache lines with them. What costs is the length of the chain of
dependent misses. Allocation stayed at 112 bytes per order, the caller's `Order` included. None of this was measured on a cluster.

## Writes

Counts of writes on a busy host follow its delays, so `DealerWritesTest` counts in virtual time. One dealer at its share of the peak gets 5,642 reports.

| Change | Writes | Kept |
|---|---|---|
| None | 2,776 | |
| A report that cannot be a first answer waits like a confirmation | 2,681 | Yes |
| Other sites' fills also wait 12 ms instead of 4 | 2,530 | No: under 2% of a gateway's writes, and dealers hear of fills 8 ms later |

A trader sends an order every 60 ms, so its confirmation cannot wait for the next answer within the 90 ms target. Heartbeats of standbys and stream
positions are under 1% of the messages by their intervals. A socket is read once per event, so there are no empty reads to remove.
