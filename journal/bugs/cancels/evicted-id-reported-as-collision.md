# A mass cancel that had run was reported as `REQUEST_ID_REUSED`

**Found by** simulator seed 9000950: during an upgrade, a gateway ran 600 mass cancels of a closed connection in a shard that keeps 256 ids, and then the session's resends arrived.

**Cause.** Rules version 5 refuses an id that may be evicted as `REQUEST_ID_REUSED`, and version 6 gives that reason for another sender's id. The library took
every such refusal of a generated id for a collision, and so told the application that no copy had run.

**Fix.** The leader tells the gateway which of the two it is. A collision now carries `earlierCopy = INVALID`, and the library infers nothing from the reason alone.
The resend of an evicted id ends as `OUTCOME_UNKNOWN`. Changing the engine's answer was no option, since the rules of version 5 are released. A retry until the
upgrade ends would run the mass cancel a second time.

**Checker.** `SessionChecker` demanded that no cancel be refused, which version 5 cannot promise. It now accepts `OUTCOME_UNKNOWN` with this one detail, and still fails on `REQUEST_ID_REUSED`.

`EvictedMassCancelScenarioTest` scripts it at a single site. With three sites, up to 700 resends were accepted, since that version also keeps merged mass cancels.
