# A node with a stalled loop stayed ready

**Found.** A lead from reading the code (by a model). A test then blocked the control loop of a real process, which stayed ready for a minute.

**Cause.** Readiness reads the statuses that the loops last published, and a stalled loop publishes none.

**Fix.** The process's main thread samples each loop's busy time. A node is not ready while a loop has completed no iteration for 5 s.

**Test.** `ServerProcessTest`.

**Cost.** Nothing.
