# A backlog's price omitted the followers' work

**Found by** an independent tester (a model), by reading.

**How it showed.** After a heal at the peak, the connected sites imported about 30,000 events/s per node beyond the guaranteed speed, although their loops were 90 to 100% busy. Their loops
took over up to 9 MB/s of the followers' entries from the apply threads. Those sites refused nothing; the refusals of that run had [another cause](../matching/orders-overload-a-shard-during-the-scan-after-a-fence.md).

**Cause.** An imported event cost the background share only its leader's time. And a shard that was stopped by its limit of unapplied events asked for no credit, so it recorded no wait, and
announced a rising speed to the third site.

**Fix.** As the load pressure rises from 0 to 1, an event's price rises to that of all replicas. It is charged by giving fewer events per grant, so that queries do not wait longer behind one.
A stop at the limit of unapplied events counts as a wait.

| Option, in virtual time | Result |
|---|---|
| The price of all replicas at any load | Rejected on paper: an idle site's apply threads have the time, and its share would import a third as much |
| **The price follows the pressure** | A busy site imports a backlog of 20,000 events/s at about 1.7 times its speed instead of 3. One under 70% busy is unchanged |
| Charge the events that the third site's events depend on | Removed. Without it the speed of a busy site beside an idle one already followed its share |
| **A stop at the unapplied limit is a wait** | An idle site runs 0.2 s ahead of one that cannot apply its imports, instead of 1.35 s |
| Let local orders suspend the guaranteed 1.1 | Not built: no refusal was left to trace to it, and it would lengthen the bound on the drain |

**Cost.** A site at its peak now imports at little over the guaranteed 1.1, where it reached about 1.6. While that peak lasts, a backlog takes up to ten times as long as the cut. See [the runs](../../measurements/heal-at-the-peak.md).

**Tests.** `BusyCatchUpTest.shareOfABusyLoopPaysForAllReplicas` and `idleSiteStaysInStepWithOneThatCannotApplyItsImports`.
