# A close or disable that is given without reference time can be misdated

**Found by** an independent tester (a model), from the code. It remains only under rules version 5.

**Symptom.** Cut-off site a restarts with no NTP server in reach and clocks that are a minute slow. Site c closes and resumes, and accepts an order. Site a then closes and resumes. The order outlives the heal.

**Cause.** Site c takes the close for a repeat of its own, so only the [cut-off](missed-change-with-equal-number.md) applies. Without reference time, its time is that of a's wall clock.

**Failed attempt.** Dating such a change in the future, so that it ends all that a site accepted before learning of it. With a right clock, a close on both sides then ran again at the heal
and ended the next day's orders (`closeEndsOnlyTheEarlierOrderIfTheClockIsRight` failed). That is the far commoner case. Refusing the command would break the promise that any site accepts it.

**No complete fix exists.** In a second run, a's clock is right and its operator closes a minute earlier, before the order, which must stay. If a restarts with a right clock before the heal, every site
holds the same data in both runs. A node that keeps running until it has reference time could correct the date by a second change; that was not attempted.

**Test.** `UndatedChangeScenarioTest`. A date in the future is capped when it is applied (`OperatorWatermarkTest`).

**Since rules version 6,** a close or disable [has an id](../../decisions/close-ids.md) instead of a number and a time. `NumberedChangeScenarioTest` covers the rules described here.
