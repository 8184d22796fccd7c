# A moved FIX gateway dropped an accepted mass cancel

An independent tester (a model) found it in 0.5.0. A cut-off site accepted a mass cancel and was lost. After the gateway moved, a
posting of another session of the account still filled.

**Cause.** The request was closed at its acceptance. Only the cancels of the session's own orders were repeated.

**Fix.** The latest accepted mass cancel of each scope stays open with its time, and each logon within 7 days repeats it through
`Session.repeatMassCancel`. The age makes it spare later postings.

**Rejected.** Repeating only after a change of site misses a site that was replaced under its name. A plain resend has no age, and
would end newer postings.

**Test.** `UnintendedTradesTest.aMovedGatewayRepeatsAnAcceptedMassCancelAndSparesLaterPostings`, `RememberedRequestsTest`.

**Cost.** One request per scope at each logon, and one new method in the client library.
