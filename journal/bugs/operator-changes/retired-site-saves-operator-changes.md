# A retired site said that it had saved a halt

**Found.** An independent tester (a model) resumed a retired site and sent it `halt`. The command exited with 1, but said that the
change was saved, and that the other sites would apply it once they were reachable. They never do.

**Cause.** No operator command checked whether its own site was retired.

**Fix.** A site that knows of its retirement or replacement refuses every change.

**Test.** `ReplacedHostScenarioTest`.

**Cost.** Nothing.
