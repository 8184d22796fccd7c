# The margins of claims left odd remainders, at which FOK orders expired

**Found by** a developer (a model), who followed an independent tester's lead: one FOK order of 388 had expired beside 500,000,000.

**Symptom.** Postings and orders were multiples of the minimum fill quantity of 1,000,000. In virtual time, 16 of 637 FOK orders expired as `SOLD_OUT` in a book of over 500,000,000. Under rules version 6, 4 did.

**Cause.** A claim's margin is a third of the surplus, so a share could become 1,333,000. A fill of such a share left an odd remainder of the posting. Matching is greedy: a FOK order for 2,000,000 takes a
remainder of 1,333,000 first, and no posting may fill the rest.

**Fix.** `ClaimSupplier` rounds each part up to a multiple of the minimum fill quantity, as far as the sender's earlier claims allow. One of those 637 orders then expires, after an odd transfer for gathering.

**Not chosen.** Passing over any posting that would leave an order short by less than one fill would cover that one too. It changes the documented greedy rule, which one central book has as well.

**Test.** `ContendedClaimTest.marginOfAClaimLeavesNoOddShare`. **Cost.** A margin grows by less than one minimum fill quantity per sender.
