# Fast NTP servers at one site ran tomorrow's schedule, or stamped future events

**Found by** an independent tester (a model). Site c's servers were 23 hours fast for one poll. It stopped stamping, but committed the next close and open, and the others adopted them: postings ended early,
and the real close never ran. When c's hosts also followed servers that were an hour fast, it stamped fills an hour ahead, and nothing of it was confirmed for that hour.

**Cause.** The schedule followed reference time alone, even while the wall clock contradicted it, and an imported transition had no limit on its lead. A site compared its reference time
with the other sites' only if it was behind.

**Fix.** A transition is due once reference time has reached it and the wall clock either passes its check or has reached it too. `schedule load` and `clear` are refused while reference time is ahead of a failing clock.
A control leader imports another site's transition or load only when one of its own clocks is within about 2 s of it. The comparison between sites works in both directions.

**Rejected.** Requiring the clock check for a transition would let a fast wall clock delay a close. Dropping a future transition would make the sites' changes differ.

**Test.** `TradingDayScenarioTest.fastNtpServersRunNoTransitionEarly` and `transitionOfAPartitionedSiteWithFastClocksWaitsForItsTime`; `ClockMonitorTest.siteWhoseClocksFollowWrongNtpServersStops`.
**Cost.** The later changes of a site with a future transition wait with it, as its events do. If two sites are behind in the same way, the correct one now stops.
