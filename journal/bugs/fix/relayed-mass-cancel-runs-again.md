# A mass cancel that was accepted through the relay ran again

Release 0.7.0 stores no relay and sends no age, because a mass cancel takes effect at a site when it first arrives there. A logon resends it under its id, and
cancels by name every open order that it covers.

**Found by** an independent tester (a model). Site b accepted a relayed mass cancel while a was cut off. Another process posted at a 5 s later. When the session reached a again, its original ended that posting.

**Cause.** The relay told only the listener of the acceptance, so the library had no age to send.

**Fix.** The original, and the earlier unanswered mass cancels of its scope, carry the time since that acceptance. An age would spare the session's own earlier requests
that it has yet to send, so those are withdrawn by name.

**The FIX gateway** stored no such acceptance, so after a restart or a new logon it sent a [repeat without an age](../cancels/mass-cancel-repeat-without-age.md).
It now stores the time with the mass cancel. The next logon states the age, and cancels the unanswered orders that it covers
instead of resending them (`RelayedMassCancelTest`). The library keeps a stated age when a later mass cancel supersedes that one (`CancelAdmissionTest`).
It also cancels a covered order that its own site ran after the relay, which the age would spare.

**Open.** A gateway that loses its client's connection, or crashes, before it has stored the acceptance has no age to send. Take two runs at a cut-off site. In the first, the crash follows the other site's acceptance.
In the second, it comes just before the relay is sent. No write is atomic with that send, so the directory and the site are equal in both.
The second run needs a copy without an age: the client is about to be told that everything is cancelled, and no other copy exists.
Storing the time before the relay, or taking it from the request id, only moves the error to that run, where an order would then trade after its acknowledged cancel.
The site [holds](../cancels/mass-cancel-repeat-without-age.md) newer postings with later ids until the heal, so what it ends wrongly is other sessions' orders, and their postings with other ids.
A test in `RelayedMassCancelTest` that is expected to fail shows it.

Three more designs were examined, and not built. Storing an acceptance that arrives after the client's disconnect saves only the few milliseconds until the venue session closes; the answer is in flight for half a round trip.
Keeping that session open until the answer would postpone cancel-on-disconnect. Asking the other sites at the next logon makes a cancel wait for sites that may be unreachable,
although cancels are always accepted locally; and with a timeout, the two runs are equal again.

The simulator did not count a relayed acceptance as one, and so took the new ages for overstated deferrals in seeds 730,106, 730,113 and 730,252.

**Test.** `CancelRelayTest.originalsOfARelayedMassCancelCarryItsAgeAndNameTheEarlierOrders`. **Cost.** Nothing.
