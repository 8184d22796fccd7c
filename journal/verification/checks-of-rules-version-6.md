# Checks after the three new rules

Mass cancels that act on arrival, the start rule and the FIX resend rule replaced the case-by-case fixes of 0.6.0. Its README had 37 known
issues. Six remain, all about outages or delays, and one of them is new. Seven more cases are limits that no design removes.

## Independent testers

Five testers (models) who wrote none of the code each spent 30 to 40 minutes on it, after every author's own tests had passed.

| Subject | Finds | The worst |
|---|---|---|
| The start rule | 4 | Each sold 1,800 of 900, three without any attestation |
| Mass cancels | 1 | Nine senders made a heal cancel the healthy site's book. Both reference models excused it, because the design did |
| Closes, halts and reference data | 5 | A restarted leader filled after a halt had exited with 0 |
| Sender tags and the library | 6 | A refused resend lost its tag, so two processes took one outcome |
| FIX | 8 | A cancel that named a refused replace was rejected, and the posting sold. No order traded twice |

All are fixed. The fixes had no second tester. A model of a rule does not cover what its implementation adds: the start rule's four were in
snapshots, bootstraps, directories and the attestation's own state.

[The review of the checkers](review-of-checkers.md) reverted a cap on a workload that had followed a failing seed. Slow seeds, which had been
put down to their length, held three product bugs.

## Runs

| Run | Commit | Result |
|---|---|---|
| 1,500 seeds from 9,000,000 | Before the last fixes | 4 failed. Three were library and gateway bugs, now fixed. Seed 9,000,903 was improved, but still missed the progress limit behind 67,000 queued withdrawals |
| 1,500 seeds from 9,100,000 | d8b55bd2 | 1 failed: under rules version 5, a mass cancel between two evicted ids is refused, as 0.6.0 documents. The checker still flags that |
| 5,000 seeds from 9,200,000 | ceedcc36 | None failed |
| The audit at 150,000 requests/s, with a lost site | 42449cc2 | 1 violation in 9.4 million requests. The 3,225 alarms of 0.6.0 were gone |
| The same, with a new seed | The same product code as ceedcc36 | Passed, with 8.9 million requests |

The one violation was the audit's. A forwarded amend to 442 was rejected as `SITE_RETIRED`, one event after the lost home's successor had started a
reduction to 348, as the manual says. My first correction accepted any smaller amend of the posting. A reviewer showed that a finished one would
pass too, so it must now be pending.

## Cost

`open` at 150,000 orders/s for 20 s, alternating on an otherwise idle 32-core virtual machine. A run with over 0.5 stolen cores is invalid, and is in parentheses.

| Series | Build | Fill p99, ms | CPU per request, µs | Stolen cores |
|---|---|---|---|---|
| Seed 31 | 0.6.0 | (333.6), (25.0), 11.2 | 89.9, 98.9, 99.5 | 4.05, 0.61, 0.12 |
| | 0d09d79b | (63.3), 21.6, 96.3 | 98.8, 100.0, 95.0 | 0.83, 0.34, 0.00 |
| Seed 32 | 0.6.0 | (798.7), 17.6, 23.5 | 92.2, 98.6, 98.0 | 3.21, 0.04, 0.08 |
| | ceedcc36 | (46.2), 13.3, 16.5 | 98.8, 98.7, 97.1 | 0.87, 0.32, 0.01 |

No run had a violation, and no cost stands out from this noise. The CPU figure includes spinning, so it would hide a small one. The 96.3 ms came with a
median of 2.4 ms and a stall of 121 ms, which is not traced. Each command and request grew by 13 bytes or more, and each report by 4. The generator uses
counter ids, so these runs carry no sender tag.
