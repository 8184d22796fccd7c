# Sockets belong to loops, and TLS runs in per-thread buffers

## Problem

A fill crosses four to six sockets, and a thread hand-off on the test machine costs about 45 µs. A pool of network
threads would add two hand-offs to each crossing.

## Decisions

- **One connection per pair of loops**, used in both directions. A sender learns the peer's loop counts in the
  handshake. Before that it sends to loop 0, which passes the message on, so the counts only affect speed.
- **Handshakes run on their own threads**, and the channel then moves to its loop. Links that a failover would need are
  opened in advance.
- **Identity comes from the certificate.** Frames have no field for a node id.
- **Socket buffers are left to the kernel.** Setting `SO_SNDBUF` turns off autotuning and is capped by `wmem_max`.
- **Fault injection is not in the server.** The local cluster has its own main class with an adjustable clock, and delays
  links in a proxy. That proxy costs about 0.5 cores under load.

## What one message costs

One thread echoes 96-byte messages at 22,000 a second over 1,000 loopback connections, on a 32-vCPU EPYC VM that had
other work running. A dependent load from a 1 MiB working set took 20 ns, and from 4 MiB already 180 ns, so in effect
the machine has no third-level cache and every connection is cold when its next message comes.

| Echo server | CPU per message | Of which user mode | Allocated |
|---|---|---|---|
| C, no TLS, BBR or CUBIC (three runs each, no difference) | 20.5 to 21.5 µs | | |
| Netty `SslHandler`, ZGC | 34 to 37 µs | 16 to 18 µs | 170 B |
| The same with the parallel collector and huge pages | 30 to 32 µs | 13 to 14 µs | 129 B |
| `TlsStream`, ZGC | 30 to 32 µs | 11 to 15 µs | 97 B |

The profile of `SslHandler` was flat, with samples on trivial methods such as `ArrayDeque.addLast`: cache misses in
queues, promises and recyclers. `TlsStream` drives the same engine from per-thread buffers and writes straight to the
socket. The expectation was 3 µs of user time; the gain was a third of what that implies, because BoringSSL's own state
and Netty's read path are still cold. It still allocates, in part because `SSLEngine` returns a new object per call.

The kernel's 21 µs is the floor. With one connection per account, 200,000 requests a second cost over 4 cores on each
side before any confirmation or dealer report. io_uring was not tried: the profile is in the TCP stack, not in system
call entry.

## A bug worth remembering

The first `TlsStream` sent bytes that the socket had not taken through `channel.write`. During the move to the loop,
`SslHandler` was still in the pipeline and encrypted them again. With epoll that needs a full socket buffer at that
instant, and every test passed. Running the tests with `-Dio.netty.transport.noNative=true` failed at once.

## Without the pipeline and the engine

A profile of the whole cluster at 100,000 orders/s put 6 to 9% of a gateway or generator loop in Netty's read path and 4 to 6% in
its `SSLEngine`, nearly all of it first touches of objects. `NativeTlsStream` registers the socket with Netty's epoll loop itself
and calls BoringSSL directly; `PipelineTlsStream` is the portable form. In the same change a thread's sessions came to share
their codecs and write buffers, and the generator moved its progress counts off its loops.

| Share of the loops' time at 100,000 orders/s, one profile each | Before | After |
|---|---|---|
| Generator, per received message, kernel included | 51% | 35% |
| Generator, per sent request | 36% | 31% |
| Gateway, reading | 27% | 20% |
| Gateway, writing | 45% | 42% |

The "after" run also had its heap on huge pages, so the parts were not measured apart. What remains is the kernel (half of
either loop; 12.5 µs per message in C on that day's host) and BoringSSL's own cold state (12%). A record layer of our own would
save most of the latter, and was rejected: a venue should not run cryptography that we wrote. [That was later reversed](tls-records.md), with OpenSSL's cipher.

## One gateway was idle

The profiles of a site's three gateways were first read as one, which hid that one was 70% idle and another saturated. A session
opened its active and its standby connection together and kept whichever logged on first, so the node with the fastest handshakes
took most sessions. The standby now follows the first logon. At 100,000 orders/s that alone took the median from 8-23 ms to 4-13 ms.

## Deferred writes

Deferred output had a hard deadline of 5 ms, so a burst of confirmations delayed new orders. The number of deferred writes per poll
now grows with their lateness, and a saturated gateway delays confirmations before fills. A trader's confirmation no longer waits
4 ms for other output, which came in 6% of cases. Neither change was measured alone.
