# The last events before an idle period were archived late

**Found by** two regression scripts for retention, whose set-up never saw an archived file. Each fills a segment in about a second, steps the
clock past the retention period, and trades again.

**Wrong guess.** They had passed an hour earlier, so I read the changes to snapshots since then, and took a recycled `.partial` file for a stuck
checkpoint. But release 0.6.0 also failed in one of four runs, and one more order before the step made both runs of the new code pass.

**Cause.** Retention counts from when an event became stable, which it takes from samples 250 ms apart. Only an entry takes a sample. The events
after the last sample of a burst therefore counted as stable from the next burst, and their segment waited another period.

**Fix.** Under rules version 6, the first entry after 250 ms without an event samples the frontier as it was, and dates that at the previous
entry. Dating it at the last event would need no new state, but a confirmation can arrive long after that, as at the end of a partition.

**Test.** `FrontierSamplesTest`.
