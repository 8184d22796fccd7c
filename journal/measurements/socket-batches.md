# What batches of sockets gain

## Problem

With [cheaper TLS records](../decisions/tls-records.md), a gateway loop and a generator loop each took about 31 µs per request at the peak: 18 in the kernel, 2 in TLS, and the rest in a flat
profile of cache misses of 0.1 to 0.4 µs. An iteration handles 6 to 20 connections one after another. We wanted to know what doing each step for all of them would gain.

## Method

A temporary build switched between all eight combinations of three changes every 50 or 100 ms, in every process at once. A script read each thread's CPU time at each switch. A change's figure is the mean of the medians of its four
combinations minus that of the other four. The ticks were fixed at 300 µs in the gateways and 270 in the generator, unless they were the change. The host is a 32-vCPU Zen 4 VM.

- *Full* is `open` at 150,000 orders/s, for 12 s with 1.2 cores of steal.
- *Ninth* is one node and one generator loop on four CPUs, with 1,044 connections and 16,700 orders/s, for 37 s beside other work.

Changes that cannot affect a thread moved it by up to 0.4 µs, so that is the noise.

| µs per request | Run | Gateway | Generator | Kept |
|---|---|---|---|---|
| Read all ready sockets, then decrypt all, then deliver all (`InputBatch`) | Full | -0.6 | -0.7 | Yes |
| | Ninth | -0.7 | -0.4 | |
| Load the objects of all ready connections first, one level of references at a time | Full | +0.1 | -0.3 | No |
| | Ninth | +0.1 | -0.1 | |
| The same before a batch of writes or requests | Full | -0.2 | -0.1 | No |
| | Ninth | -0.2 | -0.2 | |
| Encrypt 16 answers, then send them | Ninth | -0.1 | | No |
| The flight recorder reads the kernel's counters every 20 ms instead of 2 | Ninth | -0.2 | -0.4 | No: stalls would be attributed less exactly |
| Both ticks doubled | Ninth | -1.5 | -1.5 | No: by their lengths it adds 0.6 ms to the mean fill. The shard loop also saved 1.6 |

**Wrong guess.** The profile showed 1.7 µs of a gateway's time and 2.6 of the generator's in first touches on the way from epoll to the session, and we expected to overlap two thirds of that. With the prefetch the samples
moved into it. Each session's objects were already loaded together, so the limit seems to be the number of misses that the processor overlaps, not the length of their chains. Running the same code several times in a row gained more.

## The ticks

Three runs of `open` on an idle 32-vCPU Zen 3 VM switched the ticks every 500 ms. Their steal was 0.69, 0.49 and 0.12 cores. Each figure is the mean of the three runs, and the latencies are of all sites together.

| The gateway's longest tick; the generator's, µs | Gateway, µs per request | Idle cores | Fill p50, ms | Median p99 of 500 ms |
|---|---|---|---|---|
| **400; 270 (kept)** | 31.5 | 3.7 | 5.0 | 12.8 |
| 200; 270 | 33.3 | 3.7 | 4.8 | 12.2 |
| 700; 270 | 30.8 | 3.7 | 5.0 | 12.0 |
| 400; 135 | 31.7 | 3.3 | 4.7 | 11.8 |
| 200; 135 | 33.4 | 3.1 | 4.6 | 11.0 |
| 400; 450 | 31.6 | 4.1 | 5.1 | 11.1 |
| 700; 450 | 30.9 | 4.0 | 5.3 | 12.0 |
| 400; 270, and sleeping up to four times the usual mean wait | 31.6 | 3.7 | 4.9 | 12.0 |

The generator's tick trades 0.4 idle cores for 0.1 to 0.3 ms in either direction. The gateway's changes no idle time. At the kept ticks a gateway loop sleeps only every 850 µs, and a generator loop
every 430: answers come in bursts, and an iteration that outlasts its tick is followed by no sleep.

## What remains in the kernel

From a profile of the full run, in µs per request:

| | Gateway | Generator |
|---|---|---|
| `send`, which on loopback includes the receiver's TCP input and its epoll callback | 11.8 | 11.2 |
| `recv` without acknowledgements | 2.2 | 2.5 |
| Bare acknowledgements inside `recv` | 1.6 | 3.2 |
| `epoll_wait` | 1.1 | 1.1 |
| The tick's sleep | 1.0 | 1.6 |

- Deferred writes, which carry the confirmations, are 6% of a gateway's time in writes. Nearly every other write is a request's first answer, so no segment with data can be saved.
- Linux delays an acknowledgement on a short path by 40 ms at most, and a trader sends every 60 ms. So half of the answers need a bare acknowledgement under any socket option. Delaying all of them
  would replace the immediate ones by fewer but colder ones from a timer, as [the echo server](socket-floor.md) showed.

## Bursts

A burst of `bursty` lasts 5 ms at 750,000 orders/s, which is 450 requests for each generator loop. At 17 µs each, sending them takes 7.6 ms, and reading their answers 6.5 more. So the last request of a burst leaves at least 2.6 ms late even if the loop
reads nothing, and each gateway loop needs 13 ms for the same burst. No order of the work removes that; two thirds of it is the kernel's. These figures are computed from the profile.
