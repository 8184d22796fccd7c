# `mulberry cancel` exited with 0 before the cancel was final

Found by an independent tester (a model). With one site cut off, the command reported success while the posting could still fill there. A mistyped target did too.

**Cause.** Only orders and amends counted as unknown after `--wait`.

**Fix.** A pending cancel exits with 1 too. The message still says that it is accepted.

**Test.** `PendingCancelTest`.

**Cost.** A script that cancels during a partition now sees a failure, although the cancel stays in force.
