# Who protects a TLS record

## Problem

In a profile of the whole cluster at the peak, TLS took 6.1 µs of a gateway loop's 34 per request, and 5.8 of the generator's 38. That is 2.6 µs for a record of
about 120 bytes, whose AES-GCM takes 0.35. Netty's pipeline and `SSLEngine` were [already gone](peer-transport.md). The rest is cache misses on BoringSSL's state of each connection:
0.7 µs went to `bioSetByteBuffer` alone, which stores two fields. [Prefetching that state](../measurements/gateway-cost.md#tls-and-sockets) is unsafe, and this kernel has no TLS of its own.

## Options

A C program encrypted 120 bytes for one of 1,044 connections at a time, on a Zen 4 VM with other work. *Cold* means after a loopback send, a receive and 300 random loads.

| AES-128-GCM, ns per record | Warm | Cold | |
|---|---|---|---|
| OpenSSL 3.0's EVP, a context per connection | 853 | 1,931 | |
| EVP, one context and a new key per record | 711 | 1,269 | |
| **OpenSSL's provider functions, a new key per record** | 490 | 869 | Chosen: a documented interface of a library that the system updates |
| Nettle, a new key per record | 372 | 783 | Fewer hosts have it |
| BoringSSL's AEAD, contexts in one array | 347 | 835 | Netty's library does not export it. The program called it by its offset in the symbol table |
| BoringSSL's AEAD, a new key per record | 350 | 671 | The same |

**Wrong guess.** We expected a compact row of expanded keys to win. Expanding the key again for each record is faster in both libraries: it takes less time than the misses on its tables.
The JDK's `Cipher` was not measured. It allocates several objects for each nonce, and the generator must not collect during a run. Amazon's provider exports only its JNI functions.

## Decision

BoringSSL runs the handshake. `CompactRecordLayer` then frames the records, and OpenSSL encrypts and authenticates them, which is how kernel TLS divides the work. A connection
keeps a key, an IV and a counter for each direction. An earlier decision rejected a record layer of our own as cryptography that we wrote. This one contains no primitive, and these measures limit its risk:

- **It starts only after it has reproduced BoringSSL's results.** BoringSSL reveals the secrets but not the sequence numbers. Until the first data has passed in both directions, each record that BoringSSL
  accepted or produced is decrypted again, which finds its number. If that fails, BoringSSL keeps the connection.
- **It covers one cipher suite,** the one that nodes and the Java library negotiate. BoringSSL keeps clients that prefer AES-256, as OpenSSL's do by default, and every connection on a JVM before 24 or a host without `libcrypto.so.3`.
- Tests run it against the JDK's TLS in both roles and against `openssl s_client`, with padding and key updates. Others invert each bit of a record, replay and drop records, and send each malformed control record.

**Rejected: finding the inbound sequence number without BoringSSL's verdict.** The first record after the handover could then be a replay of an earlier one. For the same reason the handshake's engine must consume only whole records:
otherwise an old record could arrive as the body of a forged header, which BoringSSL would buffer without checking it.

**Review.** A model that had not written the layer read it against RFC 8446, and found no reuse of a nonce and no path between connections. It found two faults in the stream. A header that announced
too long a record closed the connection without `record_overflow`. And an unchecked exception while an alert was queued could have left the batch, whose other streams would have lost input that they had read.
`InputBatchTest` now also cuts, damages and truncates records of 20 streams at random. Two deviations remain: the end of a TCP stream without `close_notify` counts as an ordinary close, which frames with lengths make
harmless, and the secrets are not erased from the Java heap, which also holds the node's private key.

## Result

| µs per request, before and after | Gateway | Generator |
|---|---|---|
| TLS in a profile of the full cluster, one run each | 6.1, 2.0 | 5.8, 1.8 |
| User time of the loop in those runs | 18.2, 13.9 | 17.6, 14.1 |
| User time with one node, one generator loop and a ninth of the peak, one run each | 13.4, 11.2 | 17.5, 14.8 |

The full runs had 2.8 and 1.2 cores of steal, and the second also had [batches of sockets](../measurements/socket-batches.md) for half of the time.

On an idle Zen 3 VM, builds without and with both changes ran `open` alternately for 36 s. Every run also [switched its ticks](../measurements/socket-batches.md#the-ticks). The second run is invalid. None had a violation.

| | Without | With | Without | With | Without | With |
|---|---|---|---|---|---|---|
| Steal, cores | 0.42 | 0.69 | 0.02 | 0.49 | 0.02 | 0.12 |
| Gateway loops, user + kernel µs per request | 16.6 + 18.1 | 13.1 + 18.6 | 15.6 + 18.0 | 13.5 + 18.4 | 15.8 + 18.1 | 13.1 + 19.1 |
| Generator loops | 16.7 + 18.7 | 13.7 + 18.6 | 15.5 + 17.8 | 14.0 + 18.6 | 16.6 + 18.3 | 13.9 + 18.8 |
| The whole host | 136.6 | 131.6 | 134.8 | 132.5 | 137.3 | 132.6 |
| Idle | 10.1% | 13.4% | 11.2% | 12.8% | 9.6% | 12.8% |
| Fill p50 / p99, ms | 6.0 / 21.0 | 5.2 / 19.9 | 4.0 / 9.1 | 5.7 / 16.7 | 4.4 / 11.7 | 4.6 / 12.8 |
| Fills over 5 ms that waited for a gateway | 8% | 4% | 13% | 4% | 11% | 7% |

**The two loops saved 5.2 µs of user time, not the 9 that the profiles promised,** and the host 4. The freed time also caused more sleeps, which raised the kernel's part. The latency did not improve: it
follows the steal, which was higher in the new build's runs, and the leader's loop caused over 80% of the slow fills in both builds.

Linking the library takes 0.11 s, on a background thread beside the first handshake.

The [usage limit of a key](tls-key-limit.md) still closes the connection, so that one rule covers all record layers.
