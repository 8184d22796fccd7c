# A rejected ClOrdID was forgotten

An independent tester (a model) found it in 0.5.0. An order for an unlisted symbol was rejected. After the listing, its PossResend
traded.

**Cause.** The gateway stored only the requests that it sent to the venue.

**Fix.** Each rejection is stored with its ClOrdID, and a repeat gets it again.

**Test.** `RememberedRequestsTest`.

**Cost.** One row per rejection. A corrected request needs a new ClOrdID.
