# A resting order ignored a new posting

An independent tester (a model) found it on real processes, with no fault.

**Symptom.** A DAY order that had missed eleven postings left the twelfth for up to 5 s, and a younger order at another site got it.

**Cause.** Each request without a fill doubled the order's timer. The timer outlived the posting, and an order with a timer was not reviewed for quota at other sites.

**Fix.** An order that finds nothing offered starts again from the shortest interval. And a change of the book brings a longer timer forward to one round trip after the last request. The first alone would not
help in a book that is never empty. Both apply to requests as well as claims.

**Cost.** Reviews now attempt resting orders that are polling or backing off, within the same work budget.

**Tests.** `ContendedClaimTest.restingOrderThatHasMissedPostingsGetsTheNextAtOnce` and `restingOrderWhoseClaimsAreUnansweredClaimsANewPostingAtOnce`.
