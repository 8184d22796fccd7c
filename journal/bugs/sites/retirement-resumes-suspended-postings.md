# A retirement resumed the lost site's suspended postings

**Found by** an independent tester (a model).

**How it showed.** A posting with a suspension timeout of 2 s was cancelled at its cut-off home, which was then lost. It filled at the retirement, over 8 s later.

**Cause.** The closure gave the posting a new home, which was reachable.

**Fix** (rules version 5). The survivors cancel a lost site's postings that have a suspension timeout. Keeping them suspended until an amend was the other option.
It would leave postings that their dealer has cancelled open for ever.

**Test.** `InheritedPostingScenarioTest.postingWithASuspensionTimeoutIsCancelledWithItsHome`.

**Cost.** Dealers must post them again.
