# Just after a fence or a retirement, an order missed a better price

**Found by** a developer (a model), who had left it as a [known gap](../../decisions/reserve.md#matching-ahead-of-the-scan).

**How it showed.** It was reproduced with 10,000 postings, which make the scan span several entries. An order without a quota wait, sent just after the closure, filled at 100 while its site had a claim on
quota at 99.

**Cause.** A reclaimed reserve is credited lazily. The matcher credited the postings that it visited, but visited only those of which its site already held something.

**Fix** (rules version 5). Until the scan has ended, an order first credits every posting that it could reach. If the search limit stops that, the order waits for a longer search or for the scan.

**Test.** `ReclaimedReserveMatchTest`.

**Cost.** One more walk of the book per order, during that scan only.
