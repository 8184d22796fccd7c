# The least that a request costs in the kernel

## Problem

At the peak, gateways and the generator each spent 18 to 20 µs per request in the kernel. We wanted to know how much of that any program pays, and which
socket options lower it.

## Method

A C program ran twelve pairs of pinned threads on a 32-vCPU Zen 3 VM. In each pair a client sent 23,000 requests/s of 80 bytes, with Poisson arrivals, over 1,044 loopback
connections, and a server answered after 1.5 ms. Both polled epoll at each tick and then slept. After each read they touched 16 KiB of other memory, which stood for
the rest of the work. The figures are thread CPU time in µs per request: the range of four runs, in which the variants alternated. The host withheld about one core.

| Variant | Client | Server |
|---|---|---|
| A tick of 100 µs, with BBR, the system's default | 24.0-25.1 | 22.9-23.8 |
| Reno, as in all rows below | 23.4-24.7 | 22.4-23.4 |
| Edge-triggered epoll | 23.0-23.7 | 22.1-22.7 |
| The sends of a tick in one io_uring submission | 23.8-24.5 | 22.4-23.0 |
| `TCP_QUICKACK` cleared after every read | 24.6-25.0 | 23.2-23.6 |
| No tick: blocking in epoll | 27.4-28.6 | 23.6-24.5 |
| A tick of 200 µs | 20.0-20.4 | 20.3-20.7 |
| A tick of 400 µs | 17.0-17.7 | 17.7-18.1 |
| A tick of 100 µs, without the other memory | 22.0-22.5 | 21.2-21.4 |
| The same with 12 connections | 21.8-22.2 | 21.1-21.5 |

## Result

- **The tick is the only large term.** From the three ticks, a sleep and its wake-up cost about 20 µs, and the rest is 15 to 16 µs on each side.
  So the sockets of 210,500 requests/s take at least 6 of this host's 32 CPUs, whatever the program does.
- We expected the kernel's state of a thousand cold sockets to matter, and BBR's pacing timers too. Each is 1 to 3%.
- Batching system calls gains nothing, because the time is in TCP: a send on loopback also runs the receiver's side.
