# The list of changes kept the time of a wrong clock

**Found by.** An independent tester (a model).

**Symptom.** A halt at a site whose clocks were 30 minutes slow was listed 30 minutes early.

**Cause.** The control loop read the wall clock without its check.

**Fix.** If the check fails, the change gets reference time. Refusing it would make a halt impossible when it is needed most, so a node without any
reference time still uses its own clock.

**Test.** `OperatorChangeScenarioTest.changeHasReferenceTimeIfTheClockCheckFails`.

**Cost.** Nothing.
