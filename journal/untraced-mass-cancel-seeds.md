# Two simulator failures of mass cancels are not traced

**Open.** Found by the simulator, after bursts of mass cancels were added to its workload.

| Seed | Failure | What is known |
|---|---|---|
| 4,001,267, one of 1,500 | An order runs 0.3 s after its session's mass cancel | It had been sent three times, each ending as `OUTCOME_UNKNOWN`, while its site lost power repeatedly. The mass cancel reached that site with an age of 2 s. `UntracedSeedTest` replays it |
| 2,002,781 on cd2f8ba, one of 4,000 | A mass cancel ends as `OUTCOME_UNKNOWN`, for `REQUEST_ID_REUSED`, 22 s after it was sent | It resembles the known bound on evicted ids, which is 256 in the simulator. That is not confirmed |
