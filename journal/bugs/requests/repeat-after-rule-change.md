# The repeat of a filled order was refused after a rule changed

Found by an independent tester (a model). An order filled, and its answer was lost. After a change of the lot size, the library's resend was reported as rejected.
A new quantity limit or a delisting gave `OUTCOME_UNKNOWN` instead of the fill.

**Cause.** The gateway applied today's rules before the shard could recognize the repeat. The library took `INVALID_PRICE`, `INVALID_QUANTITY` and
`NOT_PERMITTED` to hold for every copy.

**Fix.** The gateway forwards such a request with `repeatOnly`. The leader proposes it only if the request table knows or has evicted its id, so it never
runs; otherwise the gateway sends the refusal. The library no longer lets those reasons speak for an earlier copy, which may also be still on its way.

**Test.** `ResendScenarioTest` and `ResendTest.aRuleThatAnOperatorCanChangeSaysNothingOfAnEarlierCopy`.

**Cost.** Such a refusal needs a leader and takes a round trip. Each command between gateway and leader has 5 more bytes.
