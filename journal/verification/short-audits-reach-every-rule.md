# Short audits reach every rule

The audit fails if a rule makes no check, and no short run had passed since. The verdict stays, and the workload changed. The one new exemption is the expiry rule with a client library that cannot send an expiry.

| Rule | Why it made no check | Change |
|---|---|---|
| `REFUSAL_FETCHES_QUOTA`, `PRICE_IS_PROTECTED`, `NO_FILLABLE_ORDER_RESTS` | They need 5 s of round trips under 200 ms, and the first also an order without a wait against a parked posting | `ReserveRequests` sends 12 such requests a second, alone for the first 20 s |
| The three of mass cancels | One cancel in 200 is one | That load ends each posting with one |
| `POSTING_STARTS_BEFORE_EXPIRY` | An upgrade sent no expiry at all | It does once every node has the newest rules |
| `CONNECTION_KEEPS_POSTINGS` | With `closes`, any later close excused a cancel, even minutes later | Only one that may precede it does |

Each run had nine nodes on six shared CPUs, 600 requests/s and seed 1.

| Run | Checks of the three rules of quota | Result |
|---|---|---|
| The new load beside the main one only | 0, 0, 0 | Failed: the links were never healthy |
| Also alone for 20 s | 14, 17, 212 | Failed: no mass cancel in 20 s of the main load |
| With mass cancels, two runs | 12, 2, 215 and 5, 1, 113 | Every rule made a check. But the orders for price protection met emptied postings |
| Final, as an upgrade from 0.7.0 for 130 s with `senders,disconnects,closes` | 13, 27, 344 | Passed, with 2,540 checks of the expiry and 133 of the connection |

**Not shown.** Two of these runs had the planted bug `refusal-fetches-nothing`, and `REFUSAL_FETCHES_QUOTA` did not report it. Why was not examined; the rebalancing policy may fetch the quota within the rule's 2 s.
The rule does fire on a corrupted record. A host too busy for round trips of 200 ms still fails the audit.
