# An order was refused for another site's order that had already ended

In simulator seed 20000144, an IOC order at site a bought all of a book and expired. 18 ms later, a dealer posted at site b, and a lone order there expired
at once as `NO_LOCAL_QUOTA`. One central book would have filled it. A cancel of the older order had the same effect.

**Cause.** Site b learns of an order's end after half a round trip. It sent the new posting to the older claim, and an order that yields to older claims
ended without waiting.

**Fix.** A new order that yields to a peer's claim logs its own claim, and decides at its first retry. By then its site knows of every order that had ended
before it, and the quota is back.

**Cost.** An order that really is second gets its refusal after a round trip. On `blocks` (seed 7103), refusals and the p99 of queued orders did not change.

**Tests.** `WholeFillTest.orderDoesNotYieldToAClaimWhoseOrderHasJustExpired`, `orderDoesNotYieldToAClaimWhoseOrderWasJustCancelled` and
`orderThatFollowsALiveClaimExpiresAfterOneRoundTrip`.
