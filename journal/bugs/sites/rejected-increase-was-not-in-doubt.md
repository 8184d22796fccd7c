# A successor rejected an increase that the lost home had sold, and `IN_DOUBT` could fall

**Found by** independent testers (models). 3,000,000 were posted at c and increased to 9,000,000 from a. Site c sold all of it and was lost. The amend was then rejected as `TARGET_CLOSED`,
with 3,000,000 in doubt. With a suspension timeout, the dealer was told 7,000,000 by a and then 1,000,000 by b.

**Cause.** The [earlier fix](forwarded-increase-is-sold-twice.md) put an increase in doubt only after it had passed every check of a new amend. A posting with nothing left, a pending cancel, the minimum fill
quantity, a stale id, a value rule or a pending reduction rejected it first. The other survivor could also end the posting, and report its own total, before it had the successor's answer.
The engine's random test excused whatever a lost site had issued.

**Fix.** From rules version 7, every site marks an amend of the quantity as *unsettled* when the log of the home that it names closes.

- No site closes, cancels finally or, except for the home, reports a posting with an unsettled amend. Nor does one between a home's retirement and the closure of its log.
- The successor issues an unsettled increase straight into doubt, with the new event `ISSUED_IN_DOUBT`, and answers `AMENDED`. The checks decide only whether the new price applies.
- An increase over a pending reduction waits for that reduction, which a cancel no longer ends. The lost home may have completed it, and issued the frozen shares again.

A second tester lost the last site with release 0.7.0 during an upgrade. Its retirement let version 7 begin, but only after the shards had closed its log. The first repair delayed a shard's vote by up to 3 s.
That left the oversell if a survivor had an earlier release or a silent node, or if the negotiation was slow. Now no timer is involved:

- `site retire` refuses while either survivor has a node with an earlier release, and names the site to upgrade. An upgraded site also refuses its consent to such a site, so the command fails at either.
  A survivor can be upgraded while the third site is lost.
- Heartbeats carry the rules version that their shard has logged. A leader that has the order, and a heartbeat with that field, starts version 7 without a survey, so a silent node delays nothing.
- It votes only once its own shard and the other survivor's have logged version 7. Waiting for its own is too little, because a shard votes in the entry that imports its peer's vote.

Two survivors that both run 0.7.0 still retire a site with that release's bug. No later release takes part in that.

| Rejected | Why |
|---|---|
| Reject the amend, and report more in doubt | Fills and doubt would exceed the last final quantity |
| Keep `AMENDED` followed by `INCREASE_IN_DOUBT` | An import can end between the two. The other survivor would then close the posting |
| Issue the doubt at the closure, without an event | The survivors know different amends at that point |
| Start version 7 before the order, without the lost site | The order may become void, and that site return with a release that cannot import the new events |
| Require every node of both survivors to answer | A dead node would have to be removed from the cluster file before the venue could retire a site |

**Test.** `ForwardedIncreaseRetirementTest` and `MixedReleaseRetirementScenarioTest`. `RandomVenueTest` now demands that the doubt covers forwarded increases, and never falls.
**Cost.** One new event type. A cancel of such a posting is final up to one round trip later. An increase that the lost home would have rejected too is now in doubt.
A site that is lost between the first and the second upgrade of the survivors is retired only after the second. A heartbeat has one more byte, which release 0.7.0 ignores.
