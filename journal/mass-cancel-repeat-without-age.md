# A repeat without an age ends newer postings at a cut-off site

**Found by** an independent tester (a model). Site a accepted a mass cancel while c was cut off. 5 s later the dealer posted at c, and a new session
repeated the mass cancel there without an age. It ended the posting.

**No fix is possible at the site.** Take a second run in which nothing was sent to a. Site c receives the same bytes at the same times in both runs. In the
second, the mass cancel is new, and c must end the posting without asking another site. So it does in the first.

| Attempt, on paper | Why not |
|---|---|
| Read the id as a time, or spare higher ids | A process that counts up from its start time sends new mass cancels with ids that look hours old. Postings would keep trading, which is the [worse fault](mass-cancel.md) |
| Only stop the posting, and resume it if the heal shows an earlier copy | The dealer has had `CANCEL_PENDING`, and may have posted the same inventory again |

Only the sender knows. It says so with `Session.repeatMassCancel` or `ageMillis`, as the library and the FIX gateway do for their own repeats.

**Test.** `DelayedCancelTest.repeatWithoutAgeAtACutOffSiteSparesLaterPostings`, expected to fail.
