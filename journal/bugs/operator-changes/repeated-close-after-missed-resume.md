# A close on both sides of a cut ran again after a missed resume

**Found by.** An independent tester (a model).

**Symptom.** The venue was closed when site c was cut off, and only the other side resumed. The next close and resume were given on both
sides. At the heal, c cancelled its postings and orders on an open venue. A disable did the same.

**Cause.** Site c took its second close for a repeat of number 1, while the other side gave it number 2, which c then ran as a missed one.

**Fix.** A site skips a close or disable that has ended when it arrives, if the previous one was still in force there over 1 s after it was
given. Everything that is live there is then younger than it. Counting each side's commands instead fails as soon as an operator repeats a
command on one side. The simulator's checker demanded equal numbers, and so demanded this bug; it now also accepts a shard whose own events
show that it was still closed when the other site ran the close.

**Test.** `OperatorChangeScenarioTest.secondChangeRunsAtTheHealOnlyIfTheCutOffSiteHadEndedTheFirst`.

**Cost.** The rule compares two sites' clocks.

**Second fix.** If c resumed no later than 1 s after the other side's close, that close still ran at the heal. The margin is now dropped if the
site knows one that the change's author had not seen, which a count in the change shows. That is a change on both sides, and its [cut-off](missed-change-with-equal-number.md) ends whatever preceded it
(`MissedChangeScenarioTest.briefCloseOnBothSidesRunsOnceAfterAMissedResume`). My first version counted any repeat, so a retry from before the cut let a site skip a close that it had missed
(`repeatFromBeforeTheCutIsNoCloseOnBothSides`).

**Open.** The close still runs if, by the two clocks, c resumed before it (`briefCloseOnBothSidesRunsOnceWhateverTheClockOffsets`). The same changes with the same times
result from exact clocks if c's operator only repeated the first close and resumed, and the other side closed afterwards. That close was missed, and must run.

`MissedChangeScenarioTest.missedCloseIsSkippedOnlyIfTheEarlierOneOutlastedItByOneSecond` checks the margin.

**Since rules version 6,** a close or disable [has an id](../../decisions/close-ids.md) instead of a number and a time. `NumberedChangeScenarioTest` covers the rules described here.
