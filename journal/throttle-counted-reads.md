# The transfer throttle counted reads instead of bytes

**Found by.** The simulator.

**Symptom.** About one simulator seed in 3,000 missed the 20 s limit for progress after the heal. In seed 910,350 on c74184a, a node with an
empty disk had to copy most of the 88,000 events of a 75 s run, and was receiving a page of 17 events every 8 ms when the limit ended.

**Cause.** The throttle is meant to allow 16 MB/s, but allowed one read per 8 ms whatever its size. The simulator's reads are up to 128
times smaller, so its busy nodes copied at 128 kB/s. Runs became long enough to show that once a retirement waited for both survivors. Real
nodes use full-size reads, and were not affected.

**Fix.** The interval follows from the size of a read. The limit, the workload and the load that the seeds feign are unchanged. Ending that
load at the heal, or a longer limit, would have weakened the check.

**Review.** An independent tester (a model) found that this had weakened the simulator. It changed only simulated timing: the pause after a
read fell from 8 ms to at most 125 microseconds, during the faults too, so fewer of them overlapped a transfer or a queued read. Seeds now
keep the pause of 8 ms during the faults and for 10 s after the heal, half of the limit. Only the rest is copied at the real byte rate.

**Tests.** `TransferThrottleTest` and `SlowTransferScenarioTest`.

**Cost.** Nothing in production. A seed no longer fails merely because its history cannot be copied in 20 s at 128 kB/s.
