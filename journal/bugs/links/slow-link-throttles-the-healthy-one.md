# After a cut, one slow link stopped the catch-up over the healthy link too

**Found by** an independent tester (a model).

**How it showed.** The link a-b healed fully, and a-c at 15 kB/s. A minute later most fills were unconfirmed, and b still filled at an old price. With a-c left cut, both caught up in 11 s.

**Cause.** Site b imports a backlog in step with c, and c used the relay only when heartbeats stopped.

**Fix.** A site fetches a backlog through the third site once that site has been ahead for 2 s. It returns to the direct link when the backlog ends, or the relay is idle for 2 s.
Letting b run ahead instead would stop c from confirming b's fills. The first version also switched when the third site had no backlog. A returning site
then fetched each log the long way, which an archive test exposed.

**Test.** `SlowLinkTest.oneSlowLinkDoesNotDelayTheBacklogAtEitherSite`.

**Cost.** Pages that are on their way at the switch arrive twice.
