# A repeated mass cancel ended the session's later postings

**Found by** an independent tester (a model).

**Symptom.** A process with a lower counter took over an account, and repeated its predecessor's mass cancel. At the next failover, 20 of 20 postings in flight got `TARGET_CLOSED`.

**Cause.** Each copy of a mass cancel named every uncertain request with a lower id. Ids rise only within one session.

**Fix.** A mass cancel that the application repeats or resends names only ids just below its own, as the gateway does. Generated ids also stay above the id of a repeat or resend, in case its process had a faster clock.

Applying that rule to every mass cancel would spare the session's own request from more than 65,536 ids earlier. A bound at the highest id that was submitted before fails once the application has resent its predecessor's orders.

**Cost.** None.

**Test.** `MassCancelSenderTest.aRepeatedMassCancelNamesNoRequestOfAnotherIdSequence`.
