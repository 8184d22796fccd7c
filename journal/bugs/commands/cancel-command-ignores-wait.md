# `mulberry cancel` never ended at a site without a quorum

**Found by** an independent tester (a model). The command also exited with 0 for the id of an amend, whose posting stayed live.

**Cause.** It awaited the first answer without a timeout, and the library retries a cancel without limit. The venue reports a finished amend as a closed target.

**Fix.** `--wait`, but at least 2 s, also bounds that answer. A target whose reports name another request fails the command.

**Test.** `RequestWaitTest` and `VenueSessionTest`.

**Cost.** A command gives up on a silent site after `--wait` seconds instead of 30.
