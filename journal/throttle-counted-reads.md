# The transfer throttle counted reads instead of bytes

**Found by.** The simulator.

**Symptom.** About one simulator seed in 3,000 missed the 20 s limit for progress after the heal. In seed 910,350 on c74184a, a node with an
empty disk had to copy most of the 88,000 events of a 75 s run, and was receiving a page of 17 events every 8 ms when the limit ended.

**Cause.** The throttle is meant to allow 16 MB/s, but allowed one read per 8 ms whatever its size. The simulator's reads are up to 128
times smaller, so its busy nodes copied at 128 kB/s. Runs became long enough to show that once a retirement waited for both survivors. Real
nodes use full-size reads, and were not affected.

**Fix.** The interval follows from the size of a read. The limit, the workload and the load that the seeds feign are unchanged. Ending that
load at the heal, or a longer limit, would have weakened the check.

**Test.** `TransferThrottleTest`. The change shifts that seed.

**Cost.** Nothing in production. Simulated transfers on busy nodes end sooner, so fewer faults overlap them; slow disks and links still
prolong them.
