# Retention archived damaged segments

**Found by.** An independent tester (a model).

**Symptom.** A bit flipped in a segment that nobody read. Retention moved it to the archive, and `mulberry status` said "No problems". An
operator who kept that node's archive as the one copy had an incomplete history.

**Cause.** Old blocks were verified only by reads, and nothing repairs the archive.

**Fix.** A segment is verified before it expires, and damage becomes a gap. That alone is not enough: the peers archive the same events at
about the same time, and answered only that they had expired. The replica now asks their archives. If eight requests (four per peer) have no
answer, as after the operator has moved those files away, it logs the range and continues.

**Test.** `DamagedSegmentRetentionScenarioTest`.

**Cost.** Each segment is read once more. There is a new message within a site, `ArchiveRequest`. Damage that every replica shares now stops
that log's retention and shows in `mulberry status`.
