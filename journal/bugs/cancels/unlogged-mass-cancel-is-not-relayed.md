# An unlogged mass cancel is not relayed to the third site

**Found by** an independent tester (a model). It is open.

**Symptom.** The link from a to c is cut, and that from a to b has a backlog. Site b applied a mass cancel of a after 0.07 s, [without logging a copy](unlogged-mass-cancel.md).
Site c filled one of its targets 8 s later. With a logged copy, c cancelled that order after 0.09 s.

Cancels of single postings are relayed. So c can report postings as ended by that mass cancel, and accept new ones within its 1 s, which then end too.

**Cause.** `CancelForwarder` sends only logged copies ahead. Site c learns of this one when it has imported the backlog.

**Attempts.** None. The forwarder could also scan `AwaitedMassCancels`, and mark those copies as not to be logged.

**Test.** `UnloggedMassCancelTest.massCancelIsSentAheadToTheThirdSite`, expected to fail.

**Attempt that was not merged.** The lagging site forwarded the mass cancels that it awaits, with one more field in the message and the command. The engine and node suites passed. But in one of 200 seeds a node never received its snapshot, which was not traced.

**Since.** [Rules version 6](../../decisions/mass-cancel-on-arrival.md) removed the cause. `MassCancelArrivalTest` replaced the expected failure.
