# A stalled shard filled after the scheduled close

**Found by.** The audit's rule `SCHEDULED_CLOSE_STOPS_TRADING`, on five CPUs that a compiler shared with nine nodes.

**Symptom.** One site stamped 97 fills 0.6 and 1.7 s after the close, in the entries that then logged `VENUE_CLOSED` and `TRADING_HALTED`.

**Cause.** Requests that arrive during a stall precede the halt in the next entry. A shard leader kept that entry from logging events only if its poll found the
close due *and not yet committed*. If the node's control loop had committed it during the stall, the next close was tomorrow's, and nothing was due. A stall between
the poll and the stamp had the same effect. The existing test paused the whole node, whose shard loop then polled first.

**Fix.** The proposer knows the monotonic time of the close, and an entry that it stamps from then on logs no event. That time stays until the engine has halted.
Also testing the committed phase in the poll would have left the stall between the poll and the stamp.

**Test.** `TradingDayScenarioTest.orderThatArrivesDuringAPauseAcrossTheCloseDoesNotFill`, with only the shard loops paused.

**Cost.** One comparison per entry.
