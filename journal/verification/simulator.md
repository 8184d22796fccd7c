# The simulator

**Problem.** The promises must hold under combinations of faults that a test on real processes reaches once in hours and cannot repeat. Raft and the engine have random tests of their own, so the open question was the seams: checkpoints, state transfer, shipping, the control group, gateways and the client.

**Design.** Whole production nodes run on one event queue. The checkers attach as an ordinary shard service, so they see each event as each replica applies it, and a violation stops the run at its cause. Checking only the clients' records would have found a lost commit seconds later, or not at all. Each seed enables 2 to 16 fault kinds, not all of them, so that the cluster is often up. Loops are polled only when the real runtime would poll them, because a spare poll hides a missing wake-up.

**A clean first run meant little.** 399 of the first 400 seeds passed. The coverage counts showed why: one site replacement, 29 forwarded amends, two repeated requests and no rollback. With those raised, 29 of 600 failed. Nearly every bug since lay between two modules:

| Bug | Seeds that hit it |
|---|---|
| A replacement site refused valid logons before it had copied the accounts | 1 in 50 |
| After retention, each origin log began at its own time, so the merged history had gaps | 1 in 50 |
| A replacement imported from a survivor that had not yet retired the predecessor, and then retired itself | 1 in 300 |
| A resting order requested quota forever from a site that withheld it for an order that was not gathering | 1 in 400 |
| A session forgot a pending cancel whose site was then lost | 1 in 300 |
| A delayed copy of `halt` ran after `resume` | 1 in 1,000 |
| Checkpoints of a long uncommitted suffix filled the log, and the vote that would end it could not be written | 1 in 800 |
| A damaged snapshot stayed on disk after recovery from the log, so a later single fault looked like a lost majority | 1 in 1,000 |
| A cancel that two sites had logged left a pending row after one was retired | 1 in 1,000 |
| With a site retired, an order expired although its own release had just refilled the share | 1 in 2,000 |
| A survivor asked the empty replacement for the end of its predecessor's log, while the replacement waited for it | 1 in 7,000 |
| Retention advanced between two steps of a history read | 1 in 10,000 |
| Repaired history counted as complete before it was synced; one more lost disk and a power cut then lost it at that site | 1 in 20,000 |
| A late batch of reference data made a restarted node refuse valid logons | 1 in 20,000 |
| A second replacement adopted the incarnation of the first | 1 in 20,000 |
| A move between sites dropped the second half of a repeated answer | 1 in 20,000 |
| A request ran before its session's report stream had a starting position, and its reports were missed | 1 in 100,000 |

None was an oversell or a replaced commit. My suggested fix for the unsynced history was incomplete and crashed 25 of 40 seeds; it had been merged without a run. The counters found one more that no checker looks for: healthy nodes counted 1,300 malformed messages per seed, which were leader announcements.

**Planted bugs test the fault generator too.** Thirteen of fourteen were caught within 132 seeds. The most basic, acknowledging before the sync, survived 1,500: the window is 0.3 ms, and a majority must lose power inside it. A fault that first slows a site's disks to 40 ms catches it within 50 seeds.

**Failures that were the simulator's.** Two sites' clocks stepped within the lifetime of one sample, which is a wrong majority. A replacement received delayed in-site messages of machines that no longer existed. The final probe's posting was taken by resting orders. A backup of a lost site's disk was restored into its replacement. These were fixed in the fault model. Four checks were narrowed because they rejected legal answers: the refusal of a repeated copy, a cancel that a retired site or a closed session abandons or whose earlier answer is unreadable, the confirmation of an empty log, and digests under retention. One checker was too lenient instead: it excused unanswered requests at any site that had ever been lost, including its replacement.

**Checks that were too lenient.** The "narrowed" digest check skipped every run with retention, and the history check accepted any archived prefix. Both now allow `HISTORY_EXPIRED` only for what is a whole retention period behind that site's frontier. Nothing showed that conserved quota could still be *sold*, so the final verification now buys out one side of every book. Only the `static` baseline failed that, with fragments below a posting's minimum (5 of 2,500 seeds failed, and the three that were traced had this cause); it is switched to `forecast` first. In one later seed the order was refused as halted after `resume` had reported no pending node. I first took that for a race in the check. In fact the command awaited the last change of its site's log, which could be one imported from the very sites that lacked the command.

**Failed seeds are not regression tests.** A file of 23 of them ran with the tests, but after any change they replayed unrelated schedules. It is gone, and eight bugs that had no other test got a scripted one.

**Rare findings.** Four findings, each seen once or twice in 130,000 seeds, vanished when a code change reshuffled the seeds. Each was then reproduced by a script and fixed: [a log full of uncommitted entries](../decisions/site-loss.md), [a wrong clock that moved reference time](../decisions/reference-time.md), [a replacement that passed as its predecessor](../decisions/site-identity.md) and [a needless `NO_LOCAL_QUOTA`](../decisions/rebalancing.md).

**Speed.** The aim was 0.3 s per seed, and the result is about 0.5 s of one core, for some 160,000 steps. The profile is flat, with the engine's `apply` on nine or more replicas first at 22%. Indexing the checkers' events by log and account removed about 15%. Shorter runs would be faster, but site replacement and replica moves need the simulated time.
