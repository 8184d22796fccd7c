# The promises of 0.7.0, checked against what clients saw

A model that had written none of the code listed what the brief and the manual promise. It recorded clients on nine node processes under faults, and checked the
record against that list. **It found two bugs, which are fixed. The runs on the final code show no violation.** The same model wrote both fixes.

| Bug | Found by | Fix |
|---|---|---|
| [A stalled shard filled up to 1.7 s after the scheduled close](../bugs/operator-changes/fill-after-scheduled-close.md) | `SCHEDULED_CLOSE_STOPS_TRADING`, seed 7012 | 00ad7e5a |
| [A session was not told of the bust that survived a site's loss](../bugs/clients/bust-lost-with-its-site.md) | `BUST_IS_REPORTED`, seed 7007 | a413f1c3. A session that resumes from a token before the cut-off still has only the first notice |

The manual also said that values are exact, but `firms list` showed 150,000 used for fills worth 149,992.63. Each shard of each site rounds its sum up.

## Method

**[The audit](../../docs/internals/audit.md)** covered none of the venue controls, so it got the features `controls` and `schedule`, with 17 rules. These runs had 96 accounts, 500 or 1,000
requests/s beside the features' own, and five shared CPUs. The faults were kills, reboots, pauses, wiped, old and damaged disks, cut links and sites, and clock steps. The column counts
each affected node, link or site, and no recovery. Seed 7025 had only one kill. 87 of the 93 rules were exercised.

| Seed | Commit | Features | Lost site | Requests | Faults |
|---|---|---|---|---|---|
| 7021 | 5ea36583 | controls, schedule, fix, export, instruments | c, replaced | 204,448 | 22 |
| 7022 | 5ea36583 | controls, closes, senders, disconnects, limits, stalls | a | 299,987 | 41 |
| 7023 | 5ea36583 | controls, schedule, senders | None | 150,637 | 68 |
| 7024 | c8bd3c20 | controls, schedule, fix, disconnects | b, replaced | 165,465 | 24 |
| 7025 | c8bd3c20 | controls, disconnects | None | 88,233 | 1 |

**A script**, which is not in the repository, covered the Python package and the command line on 5ea36583. Six Python sessions sent 13,477 requests, and made 5,267 trades, during 70 s of the audit's
faults and a partition of 48 s. A trading day ended during the faults. It then ran the manual's examples on the healed cluster, deleted every data directory, and restored the venue.

Below, a number is a count of checks, over all these runs. None failed. "Healed" marks an example that ran without faults.

## The brief

| Promise | Checks |
|---|---|
| Fills never exceed a posting, also in a partition | `NO_OVERSELL` 281,991, `QUANTITY_AS_REQUESTED` 38,907 |
| No transfer creates or destroys inventory | The same, and `NO_LOST_INVENTORY` 13,492 |
| An accepted fill survives a minority of replicas | `REPORT_SURVIVES` 1,645,247 |
| A confirmed fill is at a second site, and survives a site | `CONFIRMATION_NEEDS_SECOND_SITE` 20,062, `CONFIRMED_FILL_SURVIVES` 79,221, `CUT_OFF_IS_EXACT` 192 |
| Sites converge to one order | `SITES_CONVERGE` 3,189,245, `STABLE_HISTORY_IS_APPEND_ONLY` 493,514, `HISTORY_IS_ORDERED` 1,871,229 |
| A client sees its writes, and never goes backwards | `READ_YOUR_WRITES` 9,279, `MONOTONIC_READS` 27,300, `WRITES_FOLLOW_READS` 928,061, `REPORTS_ARRIVE_IN_ORDER` 1,640,607 |
| Cancels are accepted locally | `CANCEL_IS_ACCEPTED` 34,639, `CANCEL_IS_LOCAL` 32,866, `CANCEL_STOPS_LOCAL_FILLS` 112,743 |
| A clock over 500 ms off stamps nothing, and advances no other | `CLOCK_WITHIN_BOUND` 889,285, `TIMESTAMP_WITHIN_BOUND` 905,849 |

## The manual: features of earlier releases

| Promise | Checks |
|---|---|
| A request runs at most once, and a rejected one never | `EXECUTED_AT_MOST_ONCE` 850,964, `REJECTION_CHANGES_NOTHING` 99,083 |
| Answers are complete and true | `REQUEST_IS_ANSWERED` 883,622, `NO_FILL_IS_MISSED` 40,400, `FILL_IS_CONFIRMED` 391,677, `REFUSAL_REASON_IS_POSSIBLE` 414,079, `CANCEL_REASON_IS_TRUE` 67,123, `FINAL_CANCEL_IS_EXACT` 51,023 |
| Price-time priority, limits and minimums | `FILL_FOLLOWS_PRIORITY` 116,626, `ORDER_TERMS_RESPECTED` 107,724, `SOLD_OUT_IS_TRUE` 120,542 |
| Quota waits and suspension timeouts | `FILL_WITHIN_QUOTA_WAIT` 11,304, `FILL_WITHIN_SUSPENSION_TIMEOUT` 5,398 |
| A mass cancel ends what precedes its arrival, and nothing later | `MASS_CANCEL_IS_COMPLETE` 74,103, `MASS_CANCEL_SPARES_LATER_ONES` 31,326 |
| Halts, closes and delistings | `HALT_STOPS_FILLS` 523, `CLOSE_ENDS_ORDERS` 25,611, `CLOSE_RUNS_ONCE` 29,897, `DELISTING_ENDS_TRADING` 10,444 |
| Cancel-on-disconnect, and an account's limits | `DISCONNECT_CANCELS_POSTINGS` 752, `LIMIT_IS_ENFORCED` 6,805 |
| A lost site's orders end | `LOST_ORDER_ENDS` 106,363 |
| FIX sessions and drop copies get each fill once | `FIX_FILLS_MATCH_HISTORY` 4,514, `FIX_REQUEST_HAS_ONE_OUTCOME` 53,027, `DROP_COPY_MATCHES_HISTORY` 5,210 |
| Exports are complete, and equal at every site | `EXPORT_MATCHES_HISTORY` 344,405, `SUBSCRIPTION_MATCHES_HISTORY` 344,405, `EXPORTS_ARE_IDENTICAL` 1 |

## The manual: features of 0.7.0

| Promise | Audit | Script |
|---|---|---|
| A firm never trades with itself, and a fill names the other firm | `FIRM_NEVER_TRADES_WITH_ITSELF` 68,358, `FILL_NAMES_COUNTERPARTY_FIRM` 68,358 | 5,267 trades |
| A block holds from its answer, at every site that is not pending | `BLOCK_STOPS_FILLS` 70,924 | The same; 1 answer named the partitioned site |
| A blocked posting does not exist for the client, and an unblock fills resting orders | | Healed: 3 books, 2 orders |
| Price band and maximum order value | `PRICE_BAND_HOLDS` 79,212, `MAX_ORDER_VALUE_HOLDS` 79,212 | Healed: 5 boundaries |
| A firm's fills of a day stay within its limit | `DAILY_LIMIT_HOLDS` 5,668 | 2 days used 49,987 and 49,993 of 50,000; `firms list` agreed |
| A site that has a lower limit obeys it | `LOWER_DAILY_LIMIT_STOPS_FILLS` 3,860 | |
| Quote protection stops a shard with the order that reaches it, and tells the dealer | `QUOTE_PROTECTION_STOPS_FILLS` 4,080, `QUOTE_PROTECTION_IS_REPORTED` 245 | Healed: no trigger at 9,999 of 10,000, and one after 1 more at another site and shard |
| A bust works at any site, survives once confirmed, and reaches both parties | `BUST_MATCHES_COMMAND` 282, `BUST_SURVIVES` 521, `BUST_IS_REPORTED` 1,628 | 2 fills in the partition, one on both sides |
| A trade report is true, and complete or refused | `TRADE_REPORT_MATCHES_HISTORY` 169,724, `TRADE_REPORT_IS_COMPLETE` 190 | Equal bytes at 3 sites; `--date` of 2 days; 3,978 rows of `--partial`; `--follow` killed 21 times |
| Positions and open orders are exact | | 58 positions; 1,497 rows at 3 sites |
| An operator's cancel acts at once, and is final at the heal | | 1 in the partition |
| A viewer changes nothing, and a party sees only its own data | | 4 commands, 2 exports |
| The first event has the terms and the client's identifiers | `ORDER_RECORD_MATCHES_REQUEST` 140,194 | 13,009 requests; 3 of `explain`; 1 refusal in the access log |
| No fill in a pre-open, and no trading outside the schedule | `PRE_OPEN_STOPS_FILLS` 41,191, `SCHEDULED_CLOSE_STOPS_TRADING` 46,511 | |
| No fill or remainder is below `min_fill_quantity` | `FILL_MEETS_INSTRUMENT_MINIMUM` 19,910, `REMAINDER_MEETS_INSTRUMENT_MINIMUM` 10,391 | Healed: 1 example |
| A block gets whole fills | | Healed: 3 examples, with a quota wait of 2 s |
| A backup is complete or refused, and any site continues it | | 5 increments under faults, refusals in the partition, 2 verifications |
| A restore keeps trades and settings, ends open requests, and starts halted with new ids | | Equal bytes of all trades at 2 sites; 7 further checks |
| Python's fill stream has each fill once, from a token at any site | | 3,585 fills, with confirmations and busts, changing site every 5 s |

## Do the new rules fire?

Each has a corrupted record in `FindingsTest`. One real run also recorded stricter controls than the venue had: periods 1 s longer, a close 0.2 s earlier, half the quote protection,
a narrower band, and a daily limit 2% lower. Six rules fired, but not `DAILY_LIMIT_HOLDS`: the limit rose faster than the firm traded, so that rule had passed three runs without
meeting it. With a sixth of the increment, it fired 39 times in 807.

The stalled shard showed only because a compiler shared the nodes' CPUs. The same seed passed that rule in an earlier run, so the evidence for the fix is its scripted test.

## Not checked here

- Latency, throughput, the rate of transfers, and a cut of ten minutes. Power loss: a killed process keeps its page cache.
- Upgrades, stored data of earlier releases, and retention. Placement (seed 7014) and the 0.6.0 library and gateway (seed 7011) passed only on earlier commits. These rules made no check: `ARCHIVING_LEAVES_NO_GAP`, `OLD_HISTORY_IS_ARCHIVED`, `PLACEMENT_REACHES_GOAL`, `PRICE_IS_PROTECTED`, `REFUSAL_FETCHES_QUOTA`, `SITES_IMPORT_DURING_UPGRADE`.
- Price protection. Its rule needs 5 s in which every acknowledgement takes under 200 ms, which this busy host probably prevented, even in seed 7025. Two runs on earlier commits made 236 checks, and passed.
- Quote protection's bounds for a whole site and for all sites. That an order which passes over a blocked posting takes the best of the others.
- Whole fills under faults, `best_price` and `pass_over_cause`, and a change of the price band under load.
- That a daily limit refuses no more than it must, and its shares after a retirement. The audit's sum omits void fills, as the promise does.
- That a schedule opens on time; holidays, early closes and daylight saving time.
- The new controls, busts and trade capture over FIX, and FIX's daily reset. Python across the loss of a site.
- `backup --unstable`, a damaged backup, and an old site that returns after a restore.
- Disabled accounts, secrets, certificates, memory limits, full disks, monitoring, and the parsing of CSV files.
