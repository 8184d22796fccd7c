# Release 0.7.0 beside 0.6.0 and the baseline

All runs are of `open` at 150,000 orders/s on a 32-vCPU AMD EPYC VM that ran nothing else. Each table is one VM, in the order of its runs. Over 0.5 cores of steal makes a run invalid (†).

## The peak, alternately

Runs of 60 s of 3eae6a1a, release 0.6.0 and the baseline cbd09f9. **The host was contended, so this comparison ranks nothing but the baseline.** The last valid one is
[that of c5c2ae50](where-the-time-goes.md#after-the-second-round-of-speed-work), which 0.6.0 won.

| Build | Seed | Steal | Fill p50 | p99 | Overloaded | Local fills, % |
|---|---|---|---|---|---|---|
| 0.7.0† | 4607 | 1.08 | 5.7 | 1,046 | 174,427 | 98.93 |
| 0.6.0 | 15366 | 0.31 | 9.3 | 633 | 102,379 | 98.89 |
| Baseline | 10462 | Not reported | 99 | 510 | Not reported | 96.4 |
| 0.7.0† | 19111 | 0.96 | 6.8 | 289 | 66,454 | 98.93 |
| 0.6.0† | 22993 | 0.97 | 7.1 | 1,112 | 145,910 | 98.87 |
| Baseline; a node crashed, 4 violations | 21221 | | 101 | 538 | | 97.9 |
| 0.7.0† | 252 | 4.89 | 27 | 2,062 | 717,978 | 98.93 |
| 0.6.0† | 31238 | 0.58 | 9.2 | 37 | 0 | 98.88 |
| Baseline | 1160 | | 89 | 1,215 | | 96.6 |

Release 0.6.0 also stalled from second 33 to 35 in two runs. We had taken that stall for a property of the new code.

Other runs of 60 s with default settings, on three VMs: 11.5 (seed 27604, steal 0.02), 22.9† (11922, 0.62) and 16.0 (14224, 0.01) at 36948887, and 16.6† (2265, 0.67) at 9139c8b3. One of 30 s had 11.5.

## A partition of 60 s and its heal

Site b was cut off from 5 s to 65 s of 90 s. The first row is from another VM.

| Build | Steal | Fill p99 | Overloaded | Slowest cancel, ms | Reclaimed | False refusals |
|---|---|---|---|---|---|---|
| f1b16b4e† | 1.29 | 127 | 558,196 | 1,276 | 0.46 | 0.064 |
| 3eae6a1a | 0.01 | 88 | 609,405 | 1,278 | 0.52 | 0.067 |
| 0.6.0† | 0.61 | 50 | 68,498 | 845 | 0.69 | 0.034 |

**Both are regressions, and neither is traced.** Release 0.6.0 was back at a one-second p99 of about 20 ms six seconds after the heal. This one stayed at 45 to 176 until the end, and 92% of its slow fills
waited for a computing leader. One suspect is the [background share](../decisions/background-share.md): it replaced a controller on commit latency, and does not count the followers' work, which the shard loops take over when the
apply threads have no idle time. Virtual time reclaims 0.68, so the lower share probably comes from pacing under load and not from the policy. We measured a heal at the peak only after the changes had ended; that was too late.
Both were [traced later](heal-at-the-peak.md), to other causes.

## The size of the log

An earlier pair of runs suggested that a smaller log avoids the disk's stall. These are runs of 60 s of 57511b61, on a VM whose disk did not stall.

| `log_mib` | Fill p50 | p99 | Useful CPU, µs per request |
|---|---|---|---|
| 256 | 6.0 | 21.1 | 125.5 |
| 512 | 4.3 | 17.0 | 123.6 |
| 1024 | 3.9 | 11.5 | 121.1 |
| 384 | 5.0 | 16.8 | 125.1 |

The earlier pair had 7.6 and 10.6 with 256 MiB, where 1024 stalled. **The default stays 1024.** More snapshots cost CPU time that the host lacks. The stall also seems to follow the number of distinct blocks written, and
history alone would reach that number soon after a run of 60 s ends, so a smaller log would mostly hide it.

| `mulberry probe`, without a cluster | Time in writes over 1.5 ms | An order's p99; p99.9; maximum, ms |
|---|---|---|
| Logs of 256 MiB, 60 s | 0.07% | 1.13; 1.6; 10 |
| 1024 MiB, 60 s | 0.45% | 1.62; 3.0; 13 |
| 2048 MiB, 90 s, another VM | 2.34% | 2.31; 117; 412 |

The probe used to write logs of 12 MiB, and so could not show this.

## Smaller results

| Question | Result |
|---|---|
| The venue's controls, two pairs of 20 s at f1b16b4e | Useful CPU 120.8 to 124.3† and 120.9 to 125.4 µs per request; p99 9.9 to 21.9† and 10.7 to 18.2. No refusal |
| Eight generator loops instead of nine | One run with 5.6 cores of steal; no result |
| A kill in a run of 30 s at 36948887 | 1.8 cores of steal†; a stall of 654 ms and 27,784 refusals. The new leaders replayed their backlog for up to 0.85 s |
| The FIX gateway at 20,000 orders/s, three runs each | 0.6.0 fell behind, with p99s of 2.7 to 4.0 s; f1b16b4e had 15, 38 and 1,329 ms. The database thread takes 60 to 69 and 46 to 52 µs per order |

A FIX gateway that fails over to another host was prototyped, with its sessions' checkpoints as events in the venue's log. It passed its own tests but missed 5 ms at 20,000 orders/s, had no
simulator or audit coverage, and was dropped.

## A second alternation

Runs of 60 s of 7257c08a and release 0.6.0. Again no run of 0.7.0 was valid. None had a violation.

| | 0.7.0† | 0.6.0 | 0.7.0† | 0.6.0† | 0.7.0† | 0.6.0 |
|---|---|---|---|---|---|---|
| Seed | 23835 | 19010 | 26297 | 13320 | 338 | 1547 |
| Steal | 0.79 | 0.03 | 1.18 | 3.18 | 2.74 | 0.01 |
| Fill p50; p99 | 6.9; 26.5 | 4.5; 16.2 | 6.0; 17.9 | 22; 226 | 9.1; 117 | 2.9; 11.2 |
| Overloaded | 0 | 0 | 0 | 5,678 | 9 | 0 |

All six alternating runs of 0.7.0 had over 0.5 cores of steal, against three of six of 0.6.0. Loops that sleep and wake may attract steal that spinning ones do not; that is untested.
