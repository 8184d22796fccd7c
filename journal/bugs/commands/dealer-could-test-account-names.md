# A dealer could test which account names exist

Found by an independent tester (a model). With a name as the page argument of its list of quote protections, a dealer got its own row unless that account existed and had no lower id.

**Cause.** The argument was looked up for every reader.

**Fix.** For a dealer, any page argument means the page after its only row. The other lookups of a name by a trader or dealer already gave one answer for all foreign names.

**Test.** `AccountLoadScenarioTest.dealersPageOfQuoteProtectionsRevealsNoAccountName`.
