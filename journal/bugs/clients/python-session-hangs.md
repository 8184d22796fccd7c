# A NaN, a JVM log line or a signal handler hung a Python session

**Found by** an independent tester (a model).

**Symptom.** No later call returned, whatever its timeout, while orders still traded and cancel-on-disconnect did not start.

| Trigger | Cause | Fix |
|---|---|---|
| A quantity of NaN | The answer to a malformed line had no id, and the `KeyError` ended the reader thread | The command reads the id of a malformed line if it comes first. Any failure of the reader fails all calls and ends the child |
| `-Xlog:gc*` | The JVM wrote into the middle of an answer | `ExclusiveOutput` keeps a private copy of standard output, and points descriptor 1 at standard error |
| `cancel_all()` in a signal handler | The interrupted thread held the lock of the pipe or of the table of calls | Neither the reader nor the writer thread takes a lock that the application can hold |
| A stopped child | Only the child applied timeouts | The reader kills a child that is silent 7 s after a call's timeout, and then fails all calls. The first fix only failed the call; a second tester resumed the child, which then started an order whose id nobody knew |

Reentrant locks alone were not enough. The handler can interrupt `Future.result` while it holds the future's lock, and the reader then blocks on that future before it reaches the handler's answer.
So `Call` publishes its answer without a lock, and a separate thread runs the callbacks, which may now call the session. A writer thread for every line was rejected, because it can wait 5 ms for the
interpreter's lock while the application computes; it takes only long lines, reads of streams and what a full pipe refuses. A separate descriptor for the answers was rejected, because a launcher such as `docker exec` passes only the standard ones.

**Cost.** Two more threads per session, and 7 to 23% more time for a burst of orders. `python/benchmark.py 5000 50000` ran alternately, three times each, on four CPUs that it shared with three nodes, at a load average of 80:

| | 0.7.0 | With the fixes |
|---|---|---|
| `connect`, s | 1.38, 1.57, 1.42 | 1.71, 1.69, 1.41 |
| 5,000 orders, s | 1.11, 0.78, 0.71 | 0.97, 0.89, 0.85 |
| 50,000 orders, s | 3.34, 2.92, 3.09 | 4.07, 3.58, 3.31 |
| Their fills from a token, s | 0.94, 0.71, 0.99 | 0.90, 0.64, 0.74 |
| One order at a time, median ms | 1.60, 1.02, 0.93 | 1.61, 1.06, 1.08 |
| A call that only crosses the pipe, median ms | 0.13, 0.12, 0.10 | 0.15, 0.13, 0.13 |

**Tests.** `BrokenProcessTest`, `test_a_signal_handler_can_cancel_at_any_point_of_a_call`, `test_the_child_ignores_sigterm_and_keeps_jvm_output_out_of_its_answers` and `test_bad_input_is_rejected_with_its_cause`.
