# A change of `price_type` changed the values of an ended day

Found by an independent tester (a model). A confirmed trade's value went from 497,500,000 to 4,975,000, although an ended day must export to the same bytes.

**Cause.** Reports used the instrument's current price type.

**Fix.** A change of risk rules now has the time at which it was made, and the reference data keeps each instrument's earlier types. A trade and its bust have the type of the fill's timestamp.
Changes that 0.7.0 made have no such time and still apply to all trades, so the upgrade changes no export.

**Options.** Refusing the change once an instrument has traded would leave a wrong type in its limits for good, and the writer cannot know about a partitioned site's fills. A type in each `FILL` event would
be exact, but enlarges the commonest event, and older fills would still need this.

**Cost.** Control schema version 5. A site of 0.7.0 ignores the time until it is upgraded. A fill between the command and its arrival at a site is reported with the new type, although its limits used the old one.

**Test.** `PriceTypeScenarioTest`.
