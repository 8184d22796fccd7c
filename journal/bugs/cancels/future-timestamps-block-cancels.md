# After clocks were set back, other sites filled a cancelled posting

**Found by** an independent tester (a model). All clocks were 300 s fast and then corrected. Site b filled a posting 30 s after a had cancelled it.

**Cause.** Imports wait until real time reaches the timestamps. A cancel overtakes a backlog, but a backlog was recognized by timestamps, which then
advance by 1 ns per event.

**Fix.** `ImportLag` also counts a site as behind once it has lacked an event for 1 s on the monotonic clock.

**Test.** `EarlyCancelTest.cancelOvertakesEventsWhoseTimestampsAreInTheFuture`. **Cost.** None.
