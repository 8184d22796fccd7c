# With `--request-id`, a refusal did not state the price band

An independent tester (a model) sent an order outside the band with `--request-id`. The command printed `PRICE_OUT_OF_BAND` without the band.

**Cause.** Such a request is a resend, whose rejection is logged and has no detail. The command then derives the detail from the instrument's rules, but omitted its risk rules.

**Fix.** It checks both, in the gateway's order. That covers `ORDER_VALUE_LIMIT`, and postings and amends. The detail states the rules at the time of the answer.

**Test.** `RiskCommandsTest.refusalsStateTheRuleAndADailyFileMovesOnlyTheReferencePrice`.
