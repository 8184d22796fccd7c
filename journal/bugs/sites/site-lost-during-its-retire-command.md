# A site that was lost during its own retire command blocked every retirement

**Found by** the author of the [two-phase commit](failed-retire-command-retires-a-live-site.md) (a model), which caused it.

**How it showed.** Site a proposed to retire c, b consented, and a was lost. Although b and c were running, they could retire neither site.

**Cause.** The retirement was decided in a's log. Site b could not know the outcome, so its consent bound it for good.

**Fix.** The decision is now the other survivor's import of the order. Before that, the order is as void as any unconfirmed event of a site that is retired.
- Site a marks its order as provisional until b's log has it. Meanwhile its shards do not vote, it tells no node of c that it was replaced, and the command ends with `OUTCOME_UNKNOWN`.
- A consent stops excluding a's own retirement after 15 s.
- A site that has consented to retire a, or may be logging that order, imports no order from a against another site. Its control log thus puts the import and the consent in one order.

An independent tester (a model) found that `mulberry changes` listed the mark as an operator's setting. It no longer does.

An expiring consent alone is unsafe, as we had found before. Letting b log the order instead only moves the wait to a.

**What remains.** Once b holds the order, c is retired. Losing a before c's logs are closed is then the loss of two sites at once, as it always was.

**Tests.** `RetirementDecisionScenarioTest`: `siteThatIsLostDuringItsOwnCommandCanBeRetired`, `orderThatNoOtherSiteHoldsIsVoidOnceItsSiteIsRetired` and
`orderThatArrivesLateStillRetiresItsTarget`.

**Cost.** The operator's site votes about two round trips later.
