# Orders are refused as overloaded while a cut heals at the peak

**Open.** Found in benchmark runs, which also left two observations unexplained: a saturated run whose sites stayed unavailable, and a hot
shard that lagged by 14 to 20 s.

**Attempt.** Two runs of `open` at 150,000 orders/s for 100 s, seed 207, with site c cut off from 10 to 70 s. They had 24 and 28 CPUs, shared
with other tests, so their latencies are invalid.

| Commit | Cores withheld | Orders refused as overloaded, of 15.0 million | Slowest cancel | Unanswered | Violations |
|---|---|---|---|---|---|
| 28f30ee | 5.3 | 891,786 | 2.8 s | 0 | 0 |
| 0937226 | 3.0 | 756,147 | 2.8 s | 12 | [2](cancel-under-another-accounts-id.md) |

**What they show.** In the first run, the refusals began 2 s after the heal, and recurred until the load ended. The machine was already short
of CPUs during the cut, and the catch-up adds the import of the backlog. Both runs converged to equal digests, so the unavailable sites did not
reproduce. The lag did: site c's reports reached site b about 13 s late. A quiet machine has not been tried on this release, and no fix has.
