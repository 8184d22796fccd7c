# The heap alert could not fire with one core, and the dashboard could hide a group without a leader

A review (a model) of the assumptions about outside components found both.

| Symptom | Cause | Fix |
|---|---|---|
| `MulberryHeapNearlyFull` never fired with `cores = 1` | The serial collector calls its old generation `Tenured Gen` | The rule matches both names |
| "Groups without a leader" showed 0 while one group had none | A stale second leader of another group cancelled it in the sum | The panel counts each group once, as the alert does |

**Test.** `LocalClusterTest.exportsEveryMetricThatTheAlertRulesAndTheDashboardUse` matches the rule's pattern against a node with one core. The panel has no test.
