# `mulberry explain` blamed quota for every wait

**Found by.** An independent tester (a model).

**Symptom.** An order for 1,000,000 at a site that held 1,250,000 waited for its firm's allowance. `explain` said that it "waits at site b for quota".

**Cause.** `ORDER_QUEUED` records no cause. An order also waits for allowance, and for its next turn when it needs much work.

**Fix.** The sentence names no cause.

**Test.** `TimelineTest`.
