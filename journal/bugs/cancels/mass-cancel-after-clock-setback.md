# A mass cancel spared what was stamped before clocks were set back

**Found by** reading the limit of 1 s. All clocks are 5 minutes fast, and cut-off site c accepts a posting. The clocks are corrected, and a accepts a mass cancel. The posting stayed live after the heal.

**Cause.** Its timestamp was 5 minutes later than that of the mass cancel.

**Fix.** From rules version 5 a shard notices that reference time has fallen by over 1 s against shard time. It remembers the time to which it fell, and its highest timestamp before.
A mass cancel from within that range covers the site's own postings and orders up to the range's end. Comparing the hybrid clock with the wall clock at the import was the first idea,
but a heal can come after time has caught up.

**That fix lost a race,** which an independent tester (a model) showed in two of five heals. A cut-off site stamps nothing after the step, and notices it only with a new reference time. It could import the mass cancel first.
A mass cancel that an unstamped entry imports is now reviewed as a deferred cancel, so before the next fill. The range's start ignores the timestamps of such imports.

**Still open.** Timestamps stand still until time has caught up, so a mass cancel from that period also ends what a cut-off site accepts later in it. A mass cancel from just before
the step has the same timestamp as one from after it, so one of the two gets the wrong answer, and ending too much is the lesser fault. If the shard changed its leader across the step, the range has no known start.
A step that is shorter than a downtime around it looks like a shorter downtime, so the site cannot notice it.

**Test.** `DelayedCancelTest`. **Cost.** Three scalars in the snapshot, and one row per review.
