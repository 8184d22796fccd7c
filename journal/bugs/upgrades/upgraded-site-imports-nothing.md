# An upgraded site imported nothing from sites on 0.5.0

**Found.** An independent tester (a model) lost a site during an upgrade, and `site retire` waited for ever. No fault was needed:
the first upgraded site imported no event of the other two. No release had this bug.

**Cause.** Three fields were appended to `EventBatch`, and `ShippingReader` ignored every batch that was shorter than the current
block. The simulator missed it, because its nodes of an earlier rules version still use the current encoders.

**Wrong guess.** That `RestrictionBarrier` held the batches.

**Fix.** The reader requires only the fields of schema version 2.

**Test.** `ShippingReaderTest` encodes the batch and the heartbeat of 0.5.0 by hand.

**Cost.** Nothing.
