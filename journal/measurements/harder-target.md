# The harder target

`ScaleBenchmark` takes three sites of one node through a trading day and through a cut; [docs/internals/performance.md](../../docs/internals/performance.md#ten-million-postings) has the command and the current figures.
All nodes, the link emulator and the clients shared four virtual CPUs of a host that ran other builds and loads, and the nodes had no warm-up. One run each.

## What the first runs showed

| Run | Observation | Change |
|---|---|---|
| 1 million postings, close | The slowest order took 1.4 s | A grant cost 80 ns per row, which a row with cache misses on shared CPUs exceeds. The busy share then switched between its extremes every 80 ms (inferred, not traced). `EngineSpeed` now scales the cost by the measured time of large entries |
| 1 million cancels in a cut of 40 s, heal | No refusal, but cancels of up to 1.9 s in the first seconds, and a p99 of 100 to 300 ms throughout | The same |
| 10 million postings, with that change | 15 s after the load, the median order took 230 to 450 ms. Stack samples after the restart showed parking | Parking follows a deadline, so it was no scan, and took all that each entry left. Once it is 100 ms late it now counts as one |

Deferring late parking altogether was rejected on paper. After one stall at the peak it would have had a 24th of the loop, and stayed behind until the peak ended. An entry that defers
scans therefore still reviews two books.

In that run with 10 million postings, the load took 287 s, the restart 98 s and the close 144 s. During the close no order was refused, and the slowest cancel took 758 ms.

## The cut, with both changes

The heal took 76 s, with 1,006,694 early cancels at the returning site, the probes' included. No order was refused, and the median took 15 to 20 ms. The slowest cancel took 1.34 to 1.35 s at all
three sites, which misses the target of 1 s. That the three agree points to the client, whose two threads also read the drop copy and the dealers' reports, or to the shared CPUs; it was not traced.
Before the heal, with no background work, replacing 25,000 postings a second already gave cancels of 0.8 s.

## The day, with both changes

Pacing the parking lowered the median order after the load of 10 million postings from 230 to 450 ms to 29 to 37 ms. The slowest cancel of the close rose from 0.76 to 1.28 s, which may be the host's
noise: there was one run of each. While the third site restarted on the same CPUs, the other two answered within 3.2 s. That close gave 10,008,555 reports, so 8,555 postings were
also cancelled by a second site, as happens while their home is not known to have the close. Test runs shared the CPUs during that load.
