# The warm-up exhausted the direct memory of a node with one core

**Found by.** An independent tester (a model).

**Symptom.** With `cores = 1`, `heap_mib = 512` and `max_warm_up_seconds = 3`, all three warm-ups of a node ended in an `OutOfMemoryError`. The
node was trading by then, with 3 MB of direct memory left. It failed no request.

**Cause.** The limit of direct memory included the throwaway cluster's buffers only with more than one core.

**Fix.** It always does.

**Test.** `ClusterConfigurationTest.addsTheWarmUpsBuffersToTheDirectMemoryLimit`.

**Cost.** Nothing.
