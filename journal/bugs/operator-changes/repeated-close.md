# A close on both sides of a cut ran again at the heal

**Found by.** An independent tester (a model).

**Symptom.** The next day's orders expired and its postings were cancelled, on an open venue.

**Cause.** Concurrent closes were added up.

**Fix.** A close gets its number when it is given, and numbers merge by maximum. A repeat before the resume keeps the number.
The maximum alone would lose a close that wins over the other side's resume, so that close's site gives it again with a new number.
A node hands changes to its shards only at a head that its leader announced, so that they do not act on half of an imported batch.

**Test.** `OperatorChangeScenarioTest`.

**Cost.** One field in the control schema, used from rules version 5. The `epoch` of `POSTINGS_WITHDRAWN` is now the close's number. `changes` lists a renumbered close twice.

**Open.** Until every site is upgraded, such a close still runs twice (`RulesUpgradeScenarioTest`). A site of release 0.5.0 counts both, and
its `POSTINGS_WITHDRAWN` event cancels every site's postings whatever the others decide.

**Since rules version 6,** a close or disable [has an id](../../decisions/close-ids.md) instead of a number and a time. `NumberedChangeScenarioTest` covers the rules described here.
