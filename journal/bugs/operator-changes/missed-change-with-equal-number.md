# A missed close or disable never ran at a site that had given its own

**Found by.** An independent tester (a model).

**Symptom.** Site c was cut off, closed and resumed, and accepted a DAY order. Site a then closed and resumed. After the heal the order
filled. A disable did the same. The new test found a second fault: even without a change at c, site a filled c's older posting of the
disabled dealer as it imported it.

**Cause.** Both changes had number 1, so each side took the other's for a repeat. A disable that had ended covered no later import.

**Fix.** Whatever its number, each close and disable also gives every shard a cut-off at the time when it was given (`OperatorWatermarks`).
Two valid clocks differ by up to 1 s. So a site ends its own requests through 1 s after that time, but none that it accepts after it has
the change. It stops [the same postings of other sites](posting-just-before-missed-disable.md), including those that it imports later.

Cut-offs alone would be simpler, but a site that missed the close altogether would keep the orders that it accepted after it, which the
matching rules exclude. A cut-off at the resume would end the next day's orders whenever both sides close and one resumes later. So the
numbers, and [the rule for a missed resume](repeated-close-after-missed-resume.md), stay. They only decide whether later requests end too.

**Test.** `MissedChangeScenarioTest`. The new `MissedChangeChecker` uses the operator's commands and true time instead of numbers. It fired
in nine of that test's cases before the fix.

**Cost.** One shard command per change, from rules version 5. With a change on both sides, a request that is stamped within 1 s after the
other side's change ends too. No site can tell it from one that preceded the change of a site whose clock is 1 s slower.

**Since rules version 6,** a close or disable [has an id](../../decisions/close-ids.md) instead of a number and a time. `NumberedChangeScenarioTest` covers the rules described here.
