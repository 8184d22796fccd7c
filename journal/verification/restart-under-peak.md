# A restart of all nodes under the peak

**The question, written before the run.** After all nine nodes restart under 150,000 orders/s with the hot instrument, is any order refused from 15 s after the last node's readiness?
In release 0.7.0 [one node kept 63 of 65 leaderships](../bugs/nodes/restart-concentrates-leaderships.md). One host cannot answer that: nine warm-ups and the load would share its CPUs, and
a node that leads everything could borrow those of its idle peers. The smallest cluster has one machine per node, with the six cores of the run that showed the bug, and one generator per site.
