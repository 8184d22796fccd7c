# A resent order survived its session's later mass cancel

An independent tester (a model) found it before 0.6.0. A FIX dealer with a rate limit sent 600 postings and a mass cancel, and lost its connection. The next logon resent the refused postings, which ran,
and then the mass cancel, which was a repeat and ended nothing. About ten postings traded after its acceptance. A restarted Java application sends the same sequence.

**Cause.** A node names only its last 256 refusals to a mass cancel, and a new session knew of no earlier copies.

**Fix.** At a logon the gateway cancels each unanswered order that a stored mass cancel covers, instead of resending it. The library names the live orders that may be resends
ahead of a mass cancel that may be one.

## Reports that ended the naming too early

A reviewer (a model) suspected `UncertainRequests.onReport`, and tests confirmed two cases. Any report with the id of a lost order, also of another instrument or site, removed it.
So did the report that an order was live, although a relayed mass cancel with an age would spare it. A report must now answer the request at its own site, and for such an order must end it.

**Tests.** `WithdrawalTest` and `RelayedMassCancelTest.unansweredPostingThatItCoversIsCancelledInsteadOfResent`.

**Cost.** An application with counter ids that sends a mass cancel within the request timeout of resuming has each live order of that session named, which delays the acceptance.

## Two more ways to repeat

An independent tester (a model) found that the first Java case still left about 25 postings live. They came from an earlier session of the same process, whose refusals had made their ids new again.
`repeatMassCancel` named no resent order either. Now every order from before the session counts, and both kinds of repeat name it (`WithdrawalTest`). It costs a comparison per request.

A repeat names only ids that are close to its own. A process with another id sequence would otherwise lose its new postings, which count as possible resends just after it resumes.
