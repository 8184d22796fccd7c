# A resent mass cancel was evicted before its answer

**Open.** Found by the simulator: seed 2,002,781 on cd2f8ba, one of 4,000.

**Symptom.** A mass cancel ended as `OUTCOME_UNKNOWN`, for `REQUEST_ID_REUSED`, 22 s after it was sent.

**Cause.** Its own site had not answered, and another site logged a copy. The shards applied about 400 mass cancels in that run, and
remember 256 in the simulator (32,768 in production). The resend met `MassCancelIds.mayBeEvicted`. The answer is true, but it is no acceptance.

**Why it stays.** An evicted id cannot be told from a false match of the Bloom filter. Accepting it could end nothing, and running it could
end later postings. `DelayedCancelTest.newMassCancelBetweenAnyNumberOfEvictedIdsIsAccepted` shows the same bound.

**Since.** [Rules version 6](../../decisions/mass-cancel-on-arrival.md) removed the cause. `MassCancelArrivalTest` replaced the expected failure.
