# Orders are refused as overloaded while a cut heals at the peak

Found in benchmark runs, which also left two observations unexplained: a saturated run whose sites stayed unavailable, and a hot
shard that lagged by 14 to 20 s.

**Attempt.** Two runs of `open` at 150,000 orders/s for 100 s, seed 207, with site c cut off from 10 to 70 s. They had 24 and 28 CPUs, shared
with other tests, so their latencies are invalid.

| Commit | Cores withheld | Orders refused as overloaded, of 15.0 million | Slowest cancel | Unanswered | Violations |
|---|---|---|---|---|---|
| 28f30ee | 5.3 | 891,786 | 2.8 s | 0 | 0 |
| 0937226 | 3.0 | 756,147 | 2.8 s | 12 | [2](../cancels/cancel-under-another-accounts-id.md) |

**What they show.** In the first run, the refusals began 2 s after the heal, and recurred until the load ended. The machine was already short
of CPUs during the cut, and the catch-up adds the import of the backlog. Both runs converged to equal digests, so the unavailable sites did not
reproduce. The lag did: site c's reports reached site b about 13 s late. A quiet machine has not been tried on this release.

**A smaller case.** Three sites of one node on six CPUs, 16 shards, `open` for 55 s, with site c cut off from 5 to 35 s. The CPUs were over 90% busy
throughout. At c, the busiest shards held up to 16,000 proposed and unapplied imports, about a second of work, in front of every local request.
`ImportPacer` counts a gap between timestamps as at most 2 ms. A saturated origin logs large entries with longer gaps, so quiet shards
imported at about 2.2 times their logs' speed instead of 1.1. The busiest shards probably bear the shortage because each applies 32 KiB per pass.

| Long gaps are charged | Orders/s | Requests refused as overloaded | Slowest cancel | Speed of the catch-up |
|---|---|---|---|---|
| Never (two runs) | 90,000 | 260,000 and 128,000 | 2.1 and 1.6 s | 1.25 in the first |
| Always | 90,000 | 181,000 | 0.8 s | 1.0 |
| Never | 85,000 | 194,000 | 1.6 s | 1.3 |
| While over 512 imports are unapplied | 85,000 | 337,000 | 1.8 s | 1.2 |
| While the loop is over 2 ms late | 85,000 | 154,000 | 2.4 s | 1.07 |

None is kept: none ended the refusals, and with the one that shortened the cancels' wait the backlog hardly shrank. Not tried: a bound on unapplied
imports by their waiting time, and a larger part of each pass for the busiest shard.

**Fix.** Only 1.1 times the log's true speed, long gaps included, is now unconditional. The rest is [background work](../../decisions/background-share.md#catch-up-early-cancels-scans-and-state-transfers).
The runs above were not repeated. A site whose CPUs cannot bear its ordinary imports still refuses orders when those resume.

**Test.** `BusyCatchUpTest.saturatedSiteImportsTheBacklogOfSaturatedSitesSlowly`measures the speed. It was 1.7 times that of the log.
