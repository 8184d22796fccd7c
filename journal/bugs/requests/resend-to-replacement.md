# A replacement site answered a resent request differently

Found by a model that followed a lead: that a post which is resent to a replacement site runs twice. It does not, because the replacement marks the ids in its predecessor's log.
Two related answers were wrong:

| Case | Cause |
|---|---|
| A request that the predecessor had rejected ran, while the stream replayed the rejection | `REJECTED` did not mark its id |
| A filled order was rejected as `TARGET_CLOSED` | The replacement had imported a cancel's tombstone before the fill, and the tombstone hid the mark |

**Fix.** Under rules version 5, both get `OUTCOME_UNKNOWN`, and do not run.

**Test.** `ReplacementResendTest`.

**Cost.** The cancel of a request that a predecessor rejected says `OUTCOME_UNKNOWN` instead of `UNKNOWN_TARGET`.
