# A site that failed during a large order stopped one survivor from importing the other

**Found by** an independent tester (a model).

**How it showed.** Site c was cut off while an order filled 8,000 postings. Until it returned, a imported nothing from b, confirmed none of b's fills, and filled at a price that b had amended.

**Cause.** Partial fills wait until their match is known to end, which needed the received events to end exactly at the source's committed index. Site b had committed up to one entry.
Site a had received more, but no heartbeat for it. Site b's later events depended on a prefix that a never proposed.

**Fix.** A site proposes the waiting fills up to the index that the third site has committed. That index is already a possible cut-off, so it splits no minimum.

**Test.** `UnfinishedMatchTest`. Its first versions passed without the fix, because `ORDER_QUEUED` and `IMPORTED` events ended the match for both sites.

**Cost.** Nothing.
