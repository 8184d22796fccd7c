# A new query waited 30 s at a node of release 0.6.0

**Found by** the author of the sender tags, and again by independent testers (models), with the new command line against an old site.

**Symptom.** `mulberry amend` printed `AMENDED`, and failed 30 s later with a timeout that named no cause.

**Cause.** A node ignores a message that it does not know, and 0.6.0 lacks `PendingSitesQuery`.

**Fix.** A query states its least schema version, and fails at once with `UNSUPPORTED_VERSION` at an older node. An empty answer would
have let the command succeed, but would call a price final that another site may lack. `PreviousReleaseNodeTest` covers it.
