# An all-or-none order missed its own site's quota

An independent tester (a model) found it on real processes, with no fault.

| Symptom | Cause | Fix |
|---|---|---|
| Under a minimum fill quantity of 1,000,000, a FOK order for 1,500,000 without a claim never filled, although its site held 3,000,000 of the second posting | The matcher took the local 1,000,000 of the first posting, which left too little. The plan passed over that posting, and so requested nothing | The matcher passes over a part of a posting that would leave an order short of its minimum by less than one fill |
| A FOK order for 2,000 postings expired with quota still in its site's reserve | A release stopped after 1,024 postings whose reserves it had released before | Only postings that the order cannot fill count towards that limit |

A posting that is whole at the site is still taken greedily, so that one site matches as one book does. The first fix costs a fill one comparison.

**What remains.** An order without a minimum and without a claim can still take an odd share, and keep a remainder below the minimum fill quantity. Passing over that share could give it less.

**Tests.** `ContendedClaimTest.allOrNoneOrderPassesOverAShareThatWouldLeaveItTooLittle` and `orderForThousandsOfPostingsReleasesAllOfItsSitesReserve`.
