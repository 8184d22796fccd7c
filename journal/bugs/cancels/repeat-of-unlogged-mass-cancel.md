# A repeat runs again at a site that has applied an unlogged mass cancel

**Found by** an independent tester (a model).

**Symptom.** Site b had a backlog, and applied a mass cancel of a [without logging a copy](unlogged-mass-cancel.md). The account placed an order at b 2 s later.
A new session repeated the mass cancel at b without its age, which ended that order. After a logged copy, the repeat ends nothing.

**Cause.** `MassCancels.isRepeat` knows only logged and imported copies. The same happened with a repeat whose age was too low, and with one that the third site sent ahead.

**Fix.** A copy of a mass cancel that is in `AwaitedMassCancels` dates from the earlier of the two acceptances. The client gets the answer to a repeat, so a new mass cancel that reuses the id
is refused, instead of being accepted with the old one's limit. The site still logs the copy: the first site may be lost, and the third would then never learn of a mass cancel that this one has accepted.

**Tests.** The four `repeat...` tests of `UnloggedMassCancelTest`. **Cost.** Rules version 5.
