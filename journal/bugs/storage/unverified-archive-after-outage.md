# A node that was down for long archived unverified segments

**Found by.** An independent tester (a model), by reading the code.

**Symptom.** A node returned after its peers had archived the events that followed its own. It moved all its segments to the archive, a
damaged one included, and logged nothing.

**Cause.** Only retention verified segments. Skipping to a peer's start did not, and also dropped known gaps.

**Fix.** The replica verifies its segments and repairs them from the peers' archives before it skips. It logs the range that it skips.

**Test.** `LongOutageArchiveScenarioTest`.

**Cost.** Such a node reads its retained history once before it catches up.
