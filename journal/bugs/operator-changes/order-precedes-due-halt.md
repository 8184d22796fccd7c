# An order ran after the scheduled close if its leader had been paused

**Symptom.** The simulator paused a shard's leader from before a scheduled close until 1.5 s after it. An order that had arrived meanwhile then ran, outside the trading hours.

**Cause.** A resumed loop first reads its input, which adds the order to the next entry, and then polls `ShardControlService`, which adds the halt behind it. The halt of an expired control lease
takes the same path.

**Fix.** From the moment that such a halt is due until the engine has applied it, the leader's entries log no event. An order in that interval, which is one commit long, gets `UNAVAILABLE` instead of `HALTED`.

**Test.** `TradingDayScenarioTest.orderThatArrivesDuringAPauseAcrossTheCloseDoesNotFill`.
