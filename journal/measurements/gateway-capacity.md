# A second thread for a busy gateway loop

## Problem

The site with the hot instrument takes 47% of the requests, which keeps one gateway loop per node about 90% busy. With a node down,
two loops cannot serve them. In a profile, `send` is 39% of the loop.

## Options

Single runs at 150,000 orders/s; [pacing.md](../decisions/pacing.md) lists them.

| Option | Result |
|---|---|
| Two gateway loops per node | Worse: a p99 of 223 ms against 56. The machine has too few CPUs for 18 loops, and each leader writes to twice as many |
| **A sender thread** that makes a loop's `send` calls | The busiest loop's mean busy share fell from 0.93 to 0.83, for 0.7 cores. It needs no further connections |

The loop still encrypts, so the TLS state stays on one thread. It uses `SendQueue` only in an iteration that read from at least 16
clients, so the thread sleeps on a node with time to spare.

## Mistakes

- The first version queued up to 1,024 sends. When the host starved the sender, the loop waited for it, and sessions failed over. The
  loop now writes by itself while 96 sends are unfinished.
- The second version handed its sends over only at the end of an iteration. In exactly the long iterations that needed help, the sender
  therefore did almost nothing. It now starts after every eighth write.

Whether the sender pays in a healthy run is open: one run without it had a p99 of 9.6 ms, within the range of those with it.
