# A FIX cancel that named a refused replace left its order live

An independent tester (a model) found it before 0.7.0, with a stock QuickFIX C++ dealer. While the gateway restarted, the engine queued a replace and then a cancel with
the replace's ClOrdID in OrigClOrdID, as FIX prescribes. The replace got `OUTCOME_UNKNOWN`. The cancel got "unknown order" with OrdStatus 8, and the posting then sold all 1,000.

**Cause.** A replace that the venue rejects is stored with its order, but one that the gateway refuses was stored with none. That was rare until
[every queued replace was refused](../../decisions/fix-resends.md).

**Fix.** A refused replace is stored with the order that it names, so its ClOrdID finds that order.

The rejection of a cancel or replace also had OrdStatus 8 when its target was an unknown resend, whose first copy may be live. It now has OrdStatus A. A
BusinessMessageReject would have left the client's cancel pending, although that certainly did not run.

**Tests.** `UnknownResendTest.aCancelThatNamesARefusedReplaceEndsItsOrder` and `theRejectionOfItsCancelOrReplaceDoesNotCallTheOrderRejected`.
