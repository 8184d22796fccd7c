# A replacement site closed the venue as it joined

**Found by.** The simulator. No release has the fault.

**Symptom.** The venue halted and its orders expired while a replacement joined, although no operator had given a close.

**Cause.** The replacement imports the changes in batches. One batch ended with its predecessor's close that had won over a resume, so it
[gave that close a new number](../operator-changes/repeated-close.md), with a new halt that no resume had seen.

**Fix.** A site renumbers nothing until it has imported another site's whole log.

**Test.** `MissedChangeScenarioTest.replacementDoesNotRenumberItsPredecessorsClose`.

**Cost.** Nothing.
