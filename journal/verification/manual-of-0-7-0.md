# The manual of 0.7.0, and its last changes

A tester (a model) that wrote none of it unpacked the distribution of 079dccdd outside the checkout, and followed the manual. The fixes, the restore and the checkpoints were
run with 7e88ecaf. All nodes ran on loopback and shared four CPUs, so no latency is recorded. Not run: systemd, a user other than root, NTP servers, delay between sites, a partition
and a scheduled pre-open.

## A trading day

Three sites of one node, with 4 shards, set up with `init`, `doctor`, `node bootstrap` and `node`.

| Step | Result |
|---|---|
| Instruments, accounts, firms, counterparties | A blocked firm saw an empty book, and its order was `SOLD_OUT` |
| Pre-open by hand | Postings were accepted, and an order was `HALTED` |
| Price band, maximum order value, minimum fill quantity | Each refusal stated its rule. An order for 4,500,000 filled 4,000,000, as in the manual |
| Blocks | 2,000,000 got one fill, and 6,000,000 one fill for each of two postings |
| Daily limit | An order of 9,000,000 expired with 8,015,000 left. `firms list` agreed with the fills |
| Bust, `explain`, `trades export`, `positions`, `orders list`, `cancel --for`, viewer | The figures agreed. The viewer could not cancel, halt or take a backup |
| Python and FIX | Both traded, and Python's stream had every fill of the dealer and the bust |
| SIGKILL of site c's node | Site b went on filling. The complete export and the backup refused, and a cancel stayed pending |
| A scheduled close while c was down | After c's restart nothing was open, the exports of a and c were identical, and `audit` passed |
| Backup in two increments, verify, restore | The restored venue exported the same 11 trades, byte for byte |
| SIGKILL of one node in a site of three | 303 orders, 303 fills, and a position of 303 |

The manual lacked the command that runs a node without systemd, a way to pass a secret from `secrets.csv`, and the log's format.

**One order above a firm's remaining limit moves all its allowance to one site.** The order of 9,000,000 left 8,015,000 at c and nothing at a and b. That was unchanged five minutes later,
because a pool evens out only when an order at its site finds it low. While c was down, a and b therefore had nothing for that firm. No limit is exceeded, and the code was not changed.

## Changes that had no independent reader

Each was read, and then tried.

| Change | What was done | Result |
|---|---|---|
| Logback | The debug level; SIGTERM; exits with 70 and 78; `%s %n {}` and a line break in FIX fields and in a key of the cluster file | The last lines were written. No FIX value reached the log. [The key's line break did](../bugs/nodes/line-break-in-log-message.md) |
| Key files | Empty, binary, truncated, bad Base64, a lost line, an empty block, encrypted in two formats, a certificate, another node's key, CRLF, a byte order mark | CRLF worked. The others exited with 78 and named the file, [wrongly for the mark](../bugs/nodes/key-with-byte-order-mark.md). Some messages quote the parser's exception |
| `PreferredCpu` | A nearly idle shard loop's CPU was sampled every 10 ms, and a busy process was pinned there twice | It was on its CPU in 100% of the samples before, 0 to 5% during and 99% after |
| `probe --log-mib` | 1 and 8; 0, -1, 4097, 1.5, `abc`, 99999999999; SIGTERM | Bad values got clear errors. [The signal left the logs](../bugs/commands/interrupted-probe-leaves-its-logs.md) |
| A slow disk | A preloaded library delayed one node's synchronous writes by 40 ms, with `log_io_uring = false` | `status` and the metric named the node, which stayed ready. `status` was clear 22 s after the delay ended |
| `HandshakeQueue` | 500 silent and 500 abandoned connections, then 1,500 handshakes from 300 threads | All 1,500 completed, and the node closed the silent ones. No connection reached the queue's timeout |
| `CheckpointSchedule` | 6,000 orders/s for 70 s on three nodes with 16 shards and a log of 64 MiB; SIGKILL and restart of one | Another node wrote 485 MiB without growing its log, and 12 to 16 snapshots in every 5 s. `bench` found no violation in 420,087 orders |

`explain` also [named a wrong cause of a wait](../bugs/commands/explain-guesses-cause-of-wait.md).

**A wrong guess.** The code suggested that `PreferredCpu` seldom moves a sleeping loop back, and the first samples agreed: 12 to 24% on its CPU. Another program was using that CPU then.
