# An imported copy of an evicted mass cancel ran as a new one

**Found by** the simulator, at seed 262 on 2e427508 and on 7188e8b4. Site c, over 20 s behind, cancelled a posting under a mass cancel that the posting's site had logged before it.

**Cause.** Site c had logged its own copy, [merged it](mass-cancel-burst-ends-next-posting.md), and evicted its id from `MassCancelIds`. It then took the imported original for a new mass cancel.
The merged row never learnt that the other site had applied it, and covered that site's next second. The second run also covered c's own next second.
It takes nine mass cancels of one scope, and 32,768 in the shard between the two copies; the simulator keeps 256.

**Wrong guess.** The unlogged copies and the single tombstone, which had just been added, were suspected. A dump of the scope showed the id in both a merged and a recent slot.

**Fix.** A merged row counts as a record that the site has applied the mass cancel. The row now lasts until every site has acknowledged a copy, which follows any copy in that site's own log.
It used to end when each log had passed the mass cancel's limit, but a copy with an age can follow much later.

**Still open.** A row that is evicted at the limit of 32,768 (`MergedMassCancelLimitTest`).

**Test.** `EvictedMassCancelCopyTest`. **Cost.** Merged rows last until the acknowledgement, within the same limit.
