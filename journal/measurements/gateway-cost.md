# What a request costs a gateway loop

A gateway loop of 0.6.0 spent 9 µs per request on sessions and routing, 4.6 on TLS and 11 in sockets. With 12 connections instead of 1,044 the first two were 2.4 and 0.9 µs.
All figures below are from a 32-vCPU AMD EPYC VM on which other jobs ran. Its speed varied by a factor of seven within a minute, so only ratios within one process mean anything.

## Sessions and routing

`GatewayBenchmark` runs one `GatewayLoop` with 1,044 sessions, 64 scripted leaders and a ninth of the peak's traffic. It has no sockets, so it loads 150 random cache lines for each
read and write. It does not evict instructions, as the kernel would.

```sh
java --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -XX:+UseZGC -XX:+UseCompactObjectHeaders \
  -cp 'node/target/test-classes:cli/target/lib/*' dev.mulberry.node.gateway.GatewayBenchmark
```

The builds ran under separate class loaders in one JVM, with a node's options, in 150 alternating rounds of 70 ms of virtual time. The figure is the median of the rounds' ratios.

| Change, each on top of the one before | Time against 0.6.0 |
|---|---|
| Streams in masks and one array; subscribers linked through their sessions; codecs and the batch writer shared by all shards; no poll of a channel after a batch that leaves it nothing to send; empty queues skipped by a flag | 0.74; 0.78 in another run |
| A read first loads the session's account, usage and subscriber slot together | 0.68 |
| A request loads its stream's row and its shard's cursor together | 0.66 |
| `BatchReader.decode` small enough to be inlined, which removes its interface calls | 0.64 |
| `FrameWriter` stores a header as one word (measured without the previous row) | 0.65 |

Each miss costs about 2% of the total, so there is no large item. The parts of the first row were not measured alone.

**Wrong guess.** A live stream seemed not to need its delivered positions, because the feed's cursor implies them. But a book update must cover the session's last report,
and on a busy shard it never covers the feed's cursor.

## TLS and sockets

`StreamBenchmark` sends 120-byte requests and answers over 1,044 loopback connections, between two threads that sleep between ticks. For these experiments a copy of it gave each
connection one of the variants and timed each call, so all variants met the same host. The figure is the time of one request and its answer in both threads, in two runs.

| Variant | Of what | Change |
|---|---|---|
| IPv4 sockets, instead of IPv6 sockets with mapped addresses | All | 0.2%, -1.4% |
| Reno instead of BBR | All | -1.6%, -1.1% |
| `TCP_QUICKACK` off after each send | All | 0.4%, -1.0% |
| Loading the first lines of BoringSSL's `SSL` and `BIO` together | TLS | 1%, 0% |
| Loading 33 lines together: those, the record state and both cipher contexts | TLS | -23%, -22% |
| BoringSSL's state on huge pages (one run) | TLS | -6% |

The deep prefetch is worth about 1 µs per request on each side. It was not kept: it follows pointers in BoringSSL's private structures, and a key update frees what they point to,
so a peer could make it read unmapped memory.

Reno is kept for connections with a round trip under 1 ms. Edge-triggered epoll is kept too; an echo server in C saved 0.5 µs per request with it, and it was not measured here.

## On a cluster

One run of `open` per cell on an otherwise idle host, with and without all these changes. The figure is the cores of the nine gateway loops before any fault.

| Orders/s | Before | After | Per request |
|---|---|---|---|
| 60,000 | 6.38 | 6.02 | -4 µs |
| 100,000 | 7.33 | 6.94 | -3 µs |
| 150,000 | 7.67, with 1.5 cores of steal | 7.72 | Unknown |

A loop that saves time runs more and shorter iterations, so its CPU time falls by less than its work. The floor of 2.4 µs was not reached. What remains are first touches of a session and of a shard, and a kernel
share that follows from one read and about one write per request.
