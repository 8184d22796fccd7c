# New simulator seeds before release 0.7.0

Each range ran once. A copy of `Simulation` also printed the long waits, to find the seeds that nearly miss the progress limit of 20 s. That limit was not changed.

| First seed | Count | Commit | Failed |
|---|---|---|---|
| 41,000,000 | 600 | cdaf0974 | 41000155, 41000259 |
| 41,001,200 | 1,200 | Two drafts of cdb07ea4 | None |
| 41,002,400 | 1,200 | cdb07ea4 | 41003129 |
| 41,003,600 | 3,000 | 3e6963fe | 41003738, 41003892, 41004825, 41005889, 41005955 |
| 41,006,600 | 1,800 | f1b16b4e | None |
| 41,008,400 | 600 | 07cde149 | None |

A run from 41,000,600 was stopped before it ended, and does not count. Three more runs had an uncommitted bias, so their seeds do not replay on the committed code: three sites,
and a lost and replaced site in every round.

| First seed | Count | Commit | Further bias | Failed |
|---|---|---|---|---|
| 42,000,000 | 80 | 3e6963fe | Two rounds, more long rounds, busy nodes | None |
| 43,000,000 | 200 | f1b16b4e | Retention in a third | 43000059, 43000187 |
| 43,001,000 | 200 | 07cde149 | The same | None |

## Causes

A fix shifts the random choices, so the evidence for each is its test, not a replay of the seed.

| Seed | Fault of | Cause |
|---|---|---|
| 41005955 | The product | [A replacement settled its predecessor's debt](../bugs/sites/replacement-settles-predecessors-debt.md), and a firm exceeded its daily limit |
| 41003738 | The product | [A new leader's book showed a blocked posting](../bugs/operator-changes/new-leader-shows-blocked-posting.md) |
| 33000280, 41000155 | The product | [Repeated requests for history congested a slow link](../decisions/history-fetch.md) |
| 33000168, 41000259 | The product, and the next row's cause | A timeout for each range that a peer lacked |
| 41003892 | The simulated cost of a page, and the window | [A page of 1 KiB was charged as 128 KiB](../decisions/history-fetch.md#the-cost-of-a-small-page) |
| 43000187 | The product | An archive's stream restarted after each page |
| 41003129 | A checker | [A rolled-back site reused a sequence number](../bugs/operator-changes/checker-counted-rolled-back-close.md) |
| 41005889 | A checker | Site b cancelled a posting ahead of its deferred withdrawal, and site a followed that cancel. The checker demanded a deferred withdrawal at a too. It still demands b's after the heal. No scenario covers this |
| 43000059 | A checker | A session had heard of an order's cancel, which was then lost with its site. The replacement rightly listed the order |
| 41004825 | The workload | A new session used `submit` for a closed session's request, whose first copy was still in transit. The manual requires `resend`. No scenario covers this |

## Waits close to the limit

| Wait | Longest | Explanation |
|---|---|---|
| For the answer to a request that went to a replacement which never joined | 15.6 s | The client's timeout of 30 s ends it. The heal follows such a request by at least about 12 s |
| For all replicas to be at one index | 13.5 s | Idle sites still log parking and frontier markers about once a second, and the check needs a moment without any. Nothing bounds this, so a rare seed may miss the limit without a fault |
| For a replacement of an upgraded venue | 18.9 s | It imported 29,000 events, after two useless downloads of a snapshot. That was before snapshots had a window |
| For the move of a replica | 17.4 s | Not traced. It was at 3e6963fe, before transfers became faster |

From f1b16b4e on, no wait of an unbiased seed exceeded 12 s except the first kind.

## The final run

Three of 10,000 seeds from 47,000,000 failed at 5ea36583. The only later change to the product moved a method between two classes. All three still fail.

| Seed | Fault of | Cause |
|---|---|---|
| 47000675 | The product | [A repeat without a sender supersedes nothing](../bugs/cancels/repeat-without-sender-supersedes-nothing.md) |
| 47001744 | A checker | `DeadlineChecker` used a wall-clock reading from within a 2 s clock step, and so called an expiry 51 ms early. The seed passes if `Checkers` records readings only while the clock guard allows stamps. That change is unreviewed and not made |
| 47003890 | Probably the fault injection; judged from the trace only | Nodes c1 and c3 ran on old disks while the control group shrank and committed to index 253, and were then restored to index 223. They wait for an attestation, which the simulated operator withholds for outdated disks |
