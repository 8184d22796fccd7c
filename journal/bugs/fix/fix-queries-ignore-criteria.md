# FIX queries ignored or misapplied criteria

An independent tester (a model) found it in 0.7.0. A mass status of type 8 ignored Side and Account. A trader's TradeCaptureReportRequest that named its counterparty's firm completed with no trades.

**Cause.** The mass status had no list of accepted fields. Type 7 refused Side, but ignored Symbol, Account, Parties and the rest. The trade request applied the firm only to the account's own side.

**Fix.** Every mass status applies a Symbol, and refuses a criterion that it does not apply. Once a trade request's account is fixed, the firm can be that of either side, as in `trades export`.

**Cost.** A program that sent such a field now gets a refusal that names the tag.

**Tests.** `VenueReportsTest.aMassStatusAppliesOrRefusesEveryCriterion` and `aTradeCaptureRequestCanNameTheCounterpartysFirm`.
