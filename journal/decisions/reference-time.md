# What "500 ms off" is measured against

## Problem

Clocks may drift by 300 ms, and a node more than 500 ms off must stop stamping. Nothing says off from what. A node has no
access to true time, and two legal clocks can be 600 ms apart.

## Options

| Measured against | Fails when |
|---|---|
| Each peer, with a majority rule (CockroachDB) | Nodes at +300 and −300 each find the other faulty |
| The node's own hybrid clock (Kudu's limit on remote leads) | Leads add up from hop to hop, and a node that is steadily fast never trips it |
| The median of all nodes | A site with most of the nodes is 2 s fast: the two correct sites stop |
| NTP servers alone | None is configured, as in every test cluster, or a cut-off site cannot reach one |
| **The median of the sites' medians, or NTP servers if configured** | Without NTP, (+300, −300, −300) looks like (+600, 0, 0) |

We chose the last. No rule that sees only differences between clocks can avoid its failure, and NTP servers remove it.

The check runs on every batch against reference time carried on the monotonic clock. A periodic check would let a clock
that steps stamp until the next one, and a single batch stamped 8 hours ahead moves every hybrid clock for 8 hours.

## What the plain median gets wrong

Each case was found by working through a fault schedule, and is now a test in `ClockMonitorTest`.

- **A wrong clock stops a healthy one.** In (−300, 0, +300), let the middle clock step to +2,000. The median moves to
  +300, and the node at −300 is 600 ms off. So a clock more than 600 ms from the median counts as missing.
- **A missing clock moves the reference.** With one of three missing, the median can be anywhere between the other two.
  Their midpoint would shift the reference by up to 300 ms whenever a node is killed. We take the point of that range
  nearest to the previous reference. This one rule covers a site with a node down, two agreeing sites and NTP servers.
- **A slow link stops everyone.** With replies 900 ms late, a fresh sample has 485 ms of uncertainty, which no drifting
  clock passes. A sample that only confirms a more precise estimate does not replace it.
- **Holdover cannot see a slew.** A time daemon slews the monotonic clock with the wall clock, so the held reference moves
  too. In holdover a node also compares its reference with those of the other nodes of its site.

One mistake showed only on real machines. With one clock of site a set 2 s fast, `status` reported 7 ms of uncertainty on a
70 ms link. The site's median had become "the previous reference" with the 1 ms uncertainty of its local samples, and that
fed back into the result. A median is now never more certain than its typical sample.

## Two ways past the limit

The simulator twice stamped an event just past its bound of 800 ms, and the audit showed that a slew could pass 500 ms by 83.

**A restart moved reference time toward the wrong clock.** With one of three clocks missing and no previous reference, a node
took the midpoint of the other two, with the uncertainty of a probe. A node at +850 that restarted beside one at +300
computed +575 and stamped. So the error could reach 300 ms, not 6. The clamp to the previous reference had the same defect in
a smaller form: it kept the previous time and dropped its uncertainty.

The result is now the median of three intervals: the two clocks and the previous reference, which is unbounded if there is
none. If the previous interval overlaps the range of the correct clocks, so does the new one. A restarted node starts from
its peers' reference times. A test of random restarts, stops, cuts and link lag failed within two seeds before the change,
where the full simulator needed about 65,000, and passes 400 now.

The cost: two sites 600 ms apart that start without the third no longer stamp. A test required that they do, and it was
wrong, because (+300, −300) gives the same probes as (+900, +300). It now uses sites 450 ms apart, and a new test requires
the 600 ms pair to stop.

**`System.nanoTime` is slewed with the wall clock.** Reference time is now carried on `CLOCK_MONOTONIC_RAW`. The alternative,
8.3% of a sample's age as uncertainty, would have ended every holdover after 2 s.

The SNTP client was checked against RFC 4330 section 10 and RFC 5905 section 7.4, as quoted by other implementations. It
obeyed the kiss codes and the 15 s minimum, but did not back off from a silent server. It does now.

## A machine that resumes with frozen clocks

A hypervisor can freeze the wall and the raw clock together, and then the check sees nothing. With NTP servers, a whole site that
resumed agreed with itself and its old samples, and stamped until the next poll: 16 s, or hours if its servers did not answer.

Reference time that is certainly behind that of a majority of sites now has the whole distance added to its uncertainty. A probe
reply that is ahead is evaluated at once instead of in the next round, which cuts the window from 1 s to 500 ms and a round trip.
Only being behind counts, because a suspension never moves a clock ahead: two suspended sites do not stop the third.

Rejected: stopping on the timestamp of one imported event. It would react within a few milliseconds under load, but one faulty
site could then stop the other two. No check closes the window entirely, since a resumed site can fill before any packet arrives.

## Rate-limiting NTP servers

A `RATE` reply doubled the poll interval for good, while samples expired after 150 s. With 2% of polls limited, the interval reached
1,024 s, a majority of servers was rarely fresh at once, and stamping stopped after 12 to 36 hours in 11 of 30 seeds of virtual time.

Two changes, since neither suffices: four samples in a row halve the interval, and a sample lasts two intervals longer. Halving after
every sample would send every second request over a strict server's limit. One long lifetime for all samples would hide dead servers
for over half an hour. A sample that is 1,024 s old has 51 ms more uncertainty.

## What remains

A clock that drifts slowly moves its group's median until it passes a neighbour. In a one-site cluster at
(−300, 0, +300), the middle clock drifting ahead passes through (−300, +300, +300), which is the undecidable case. With
three sites, the other two medians bound the reference.

Holdover assumes that the monotonic clock's rate is within 50 ppm: 30 ms over a ten-minute partition, out of the 165 ms
left to a node that is 300 ms off with 35 ms of uncertainty.
