# The order record, busts and dealer controls on real nodes

A tester (a model) who wrote none of the four features listed the manual's promises, and compared them with a record of what clients sent and received. The cluster had nine
node processes and four shards on four CPUs, with 40 ms between sites. The clients were the command line, JSON sessions (and so the Java library), Python and raw FIX. Each row is one run.

| Promise | Check | Result |
|---|---|---|
| Nothing new reaches a site of 0.6.0 | A site-by-site upgrade from that release, with busts, firms, protections and client order ids sent at each stage | Refused or omitted. No client order id was in the old site's files |
| An account sees only its own orders, logons and counterparties | `explain`, `access-log`, both lists and exports in each role, with one request id in three accounts | Held |
| Users' text stays text | Formulas, quotes, delimiters, control characters and CJK in ids, parties, firms and reasons, through CSV and FIX | Held |
| An answered block stops fills, and an unblock admits them | 21,805 orders at three sites during 42 changes, five killed nodes and a partition | 4,385 were certainly blocked, and none filled. 3,819 were certainly allowed, and all filled. The rest overlapped a change or a pending site |
| An order's first event has its terms and client order id | The export of that run | Exactly one for each order |
| A block wins over a concurrent unblock; two busts become one | Both sides of a partition | Held. Each session was told once, and two sites' exports were equal |
| Fills stop at the limit | Ten fills of V/10 in one shard, and paced across shards and sites; then across two killed nodes, at a cut-off site, and across a kill of all nodes | Exactly V each time |
| Controls and busts outlast the loss of nodes and sites | A restart of all, a replaced site, and a backup and restore | Held. `audit` passed before the restore |

## Bugs, all fixed

| Bug | Cause |
|---|---|
| A disabled dealer could end its firm's blocks, and remove its protection | Only the engine refused a disabled account, and these commands go to the control group |
| One trigger gave up to three `CANCELLED` per posting (10 for 4), so the manual's advice to post again on each tripled the exposure | A posting is cancelled by its home and by each site that starts a withdrawal, and all sites trigger. A trigger now leaves the cancel to the home. A lagging or cut-off site can still add its own, as after any cancel |
| `explain` called a cancel that found nothing "final", and omitted its target and a rejected amend's terms | It ignored the event's reason |

The command line of 0.6.0 cannot list accounts once one is a viewer. That is now an upgrade step.

## Review of `CounterpartyChecker`

Its author had changed it to judge a fill by its stamp if no serving leader applies it first. The exception is right: the manual admits a fill that was stamped before the block, and
a serving leader is still held to the time of its commit. The bound was looser than the promise. It subtracted 500 ms for clock error, so it accepted a fill that was stamped up to 500 ms after the
answer, or 1 s with a slow clock. `DeadlineChecker` already knows the true time of each stamp, so the checker now uses that with no allowance. Its test fires at 1 ms.
