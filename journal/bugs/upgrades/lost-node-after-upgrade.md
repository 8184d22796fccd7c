# A lost node kept an upgraded site unready

**Found by.** An independent tester (a model).

**Symptom.** Release 0.5.0 had archived a segment, one node was lost, and the other two were upgraded. They stayed unready, `node remove` never
finished, and `mulberry status` said only that they were catching up.

**Cause.** The fix in missing-oldest-history-file.md waited for every member to say where its history starts. The lost member leaves only
after its replacement has the history, which waited for the same answer.

**Fix.** After eight unanswered requests, a member does not count if it is removed, or if retention covers the events by now. In the second
case it would archive them itself on its return. Otherwise `mulberry status` names the member and the remedies.

**Rejected.** A majority of answers: 0.5.0 copied a gap to rebuilt nodes, so the third member can hold the only copy. Looking for the segment
in `archive/`: operators remove those files, and the volume may hang. If the period has been raised or turned off since, two members that
archived a segment and two that lost it have the same history files, so they wait.

**Test.** `UnknownHistoryStartScenarioTest`.

**Cost.** With a member down, the first start after the upgrade is unready until the requests have timed out: 4 s for each site of the cluster.
