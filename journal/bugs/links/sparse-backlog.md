# A busy node sent a sparse backlog too slowly

Two of 900 simulator seeds ended without convergence. In one, 640 events of a 70 s cut took over 21 s.

**Cause.** A busy sender paused in proportion to a batch's whole span of timestamps. The importer, whose speed it is meant to
double, counts each gap between events as 2 ms at most.

**Fix.** The sender limits the span in the same way. Both seeds passed with only that change.

**Test.** `SparseBacklogScenarioTest`. **Cost.** None.
