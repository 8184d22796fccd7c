# The first event after an idle second looked like a backlog

**Found by.** A fault scenario.

**Symptom.** A replacement site was ready, but its first order expired with `NO_LOCAL_QUOTA`: the other sites ignored its requests for 250
ms.

**Cause.** A returning site gets quota only once it has no backlog, which was judged by the timestamps of its position and of the newest
event. After an idle period, one event in flight is over 1 s newer than the one before it. The order's own request caused that event.

**Fix.** A site that had no backlog within the last 500 ms has none.

**Test.** `SiteReplacementScenarioTest.replacementIsServedFromTheArchiveWithoutARestart`, unchanged. It failed once another change had
shifted its timing.

**Cost.** Nothing.
