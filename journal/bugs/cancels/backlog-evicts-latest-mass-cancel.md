# A site with a backlog cancelled a posting that followed the mass cancel

**Found by** the simulator, in seed 912,138.

**Cause.** A scope keeps eight mass cancels exactly, and evicted them in the order in which its site had applied them. A lagging site applied a repeat, and then imported
eight others. When it reached the original, it no longer recorded that the other site had a copy, so it covered what that site accepted in the next second.

**Fix.** From rules version 5 a scope evicts the mass cancel with the earliest acceptance. Where an exact and a merged one both cover a posting, its cancel has the exact one's id.

**Test.** `DelayedCancelTest.repeatAtALaggingSiteSparesWhatFollowsItsFirstCopyBehindManyOlderMassCancels`. **Cost.** Nothing.
