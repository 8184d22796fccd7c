# A repeat without an age ended newer postings at a cut-off site

**Found by** an independent tester (a model). Site a accepted a mass cancel while c was cut off. 5 s later the dealer posted at c, and a new session
repeated the mass cancel there without an age. It ended the posting.

**At first I thought that no fix was possible.** Take a second run in which nothing was sent to a. Site c receives the same bytes at the same times in both runs. In the
second, the mass cancel is new, and c must end the posting without asking another site. So it does in the first.

| Attempt, on paper | Why not |
|---|---|
| Read the id as a time, or spare higher ids | A process that counts up from its start time sends new mass cancels with ids that look hours old. Postings would keep trading, which is the [worse fault](../../decisions/mass-cancel.md) |
| Only stop the posting, and resume it if the heal shows an earlier copy | The dealer has had `CANCEL_PENDING`, and may have posted the same inventory again |

**Fix.** That argument is wrong in one word: c must *stop* the posting at once, but need not *end* it. From rules version 5 a mass cancel dates from its earliest copy.
A site **holds** a posting instead of cancelling it if its id is later than the mass cancel's, and it is stamped over 1 s after the last event of some other site.
An id that is the current time rules that out. The home reports `SUSPENDED`, not `CANCEL_PENDING`. Once every site has acknowledged the mass cancel or is retired, all
copies are known, and the posting is cancelled or `RESUMED`. Both runs get a right answer.

**Still open.** The repeat ends resting orders, and postings whose ids are lower or from another sequence. For those ids the two runs are an ordinary mass cancel and a repeat.
I tried holding them. That passed the open test, but an ordinary mass cancel at a cut-off site then gave no `CANCEL_PENDING` until the heal (`postingWithAnEarlierIdIsCancelledAtOnce` failed). An order has no suspended state to report, and its trader would wait for the heal instead of getting a final answer at once.
A sender avoids all this with `Session.repeatMassCancel` or `ageMillis`, as the library and the FIX gateway do for their own repeats.

**Tests.** `HeldPostingTest`, and `DelayedCancelTest.repeatWithoutAgeAtAPartitionedSiteSparesLaterPostings`. The simulator and the audit took the copy that a site applied first
for the original. For a target with a later id they now take the earliest copy that the site has applied.

**Cost.** Six columns per scope. A new mass cancel with an old id gets the reports of such postings only at the heal. A held posting does not trade until then.
