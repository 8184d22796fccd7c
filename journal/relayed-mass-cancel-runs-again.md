# A mass cancel that was accepted through the relay ran again

**Found by** an independent tester (a model). Site b accepted a relayed mass cancel while a was cut off. Another process posted at a 5 s later. When the session reached a again, its original ended that posting.

**Cause.** The relay told only the listener of the acceptance, so the library had no age to send.

**Fix.** The original, and the earlier unanswered mass cancels of its scope, carry the time since that acceptance. An age would spare the session's own earlier requests
that it has yet to send, so those are withdrawn by name.

A FIX gateway that restarts in between has stored no acceptance, and sends a [repeat without an age](mass-cancel-repeat-without-age.md).

The simulator did not count a relayed acceptance as one, and so took the new ages for overstated deferrals in seeds 730,106, 730,113 and 730,252.

**Test.** `CancelRelayTest.originalsOfARelayedMassCancelCarryItsAgeAndNameTheEarlierOrders`. **Cost.** Nothing.
