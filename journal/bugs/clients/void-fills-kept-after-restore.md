# After a restore, a stream and a day's follower kept void fills

**Found by** an independent tester (a model).

**Symptoms.** A site was replaced after the last backup, and the venue was then restored. A dealer's resumed stream booked 20 fills where the venue had 15.
`trades export --follow --date` exited with 0, and kept a void trade as `CONFIRMED`.

**Causes.**

- The gateway announced only the cut-off of the incarnation in the client's cursor. A restore also moves the cut-offs of earlier incarnations back.
- A follower's position was checked only by the read that started there. A day that had ended needed no read of a log whose position was beyond its end.

**Fix.** `ShardProgress.sendPassedCutoffs` is now the one place that announces cut-offs. For a void position it sends that of each incarnation that ends at the same index, oldest first.
The order matters, because a confirmation covers all lower positions. `Reports.readStableTrades` sends an empty read for each position beyond the end of its range, which the venue refuses if it is void.

Announcing every earlier cut-off would also be correct, but would repeat old losses at each later replacement. Comparing the file's digests in each round would protect only the command, not the library's readers.

**Cost.** An incarnation that left no events makes a session hear of its predecessor's cut-off once more. A follower that moves to a site that is behind waits up to 2 s per round for that site.

**Test.** `ResumeAfterRestoreScenarioTest`.
