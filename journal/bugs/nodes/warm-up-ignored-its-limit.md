# A node stayed unready far beyond `max_warm_up_seconds`

**Found by.** An independent tester (a model).

**Symptom.** Twice, on saturated CPUs, new nodes were not ready after 120 or 180 s. 22 warm-ups in eight processes on three CPUs took 28 to
57 s with a limit of 3 s.

**Cause.** Only the trading loop checked the limit. Starting and stopping two throwaway clusters, their logons and the engine's warm-up did
not, and all run at background priority.

**Fix.** The node waits for the warm-up's thread no longer than the limit. A round that has not begun by then is skipped, and the rest ends
in the background. Interrupting it was rejected, because an interrupt during its shutdown would leave its threads running.

**Test.** `WarmUpTest.stalledWarmUpEndsAtItsLimit`.

**Cost.** A node that reaches the limit takes its first orders beside the end of the warm-up. That
[blocked gateways for seconds](../../measurements/where-the-time-goes.md#the-stalls), so trading now ends at two thirds of the limit.

## Huge pages

An audit still failed with "did not recover: warming up". The node also waited for its heap's move to huge pages, which took 66 s beyond the
limit for 768 MiB on a busy host. The move now stops at the same limit, and the rest of the heap stays on small pages. `HugePagesTimeoutTest` shows the stop.
