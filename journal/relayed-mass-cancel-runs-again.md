# A mass cancel that was accepted through the relay ran again

**Found by** an independent tester (a model). Site b accepted a relayed mass cancel while a was cut off. Another process posted at a 5 s later. When the session reached a again, its original ended that posting.

**Cause.** The relay told only the listener of the acceptance, so the library had no age to send.

**Fix.** The original, and the earlier unanswered mass cancels of its scope, carry the time since that acceptance. An age would spare the session's own earlier requests
that it has yet to send, so those are withdrawn by name.

**The FIX gateway** stored no such acceptance, so after a restart or a new logon it sent a [repeat without an age](mass-cancel-repeat-without-age.md).
It now stores the time with the mass cancel and with the unanswered orders that it covers. The next logon states the age, and cancels those orders
instead of resending them (`RelayedMassCancelTest`). The library keeps a stated age when a later mass cancel supersedes that one (`CancelAdmissionTest`).
A gateway that crashes before it has stored the acceptance still has no age to send.

The simulator did not count a relayed acceptance as one, and so took the new ages for overstated deferrals in seeds 730,106, 730,113 and 730,252.

**Test.** `CancelRelayTest.originalsOfARelayedMassCancelCarryItsAgeAndNameTheEarlierOrders`. **Cost.** Nothing.
