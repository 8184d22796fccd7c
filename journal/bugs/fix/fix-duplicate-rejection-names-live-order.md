# The rejection of a duplicate named a live order

An independent tester (a model) found it in 0.5.0. A repeated ClOrdID of a replaced order got 150=8 with the ClOrdID of the
replacement.

**Cause.** The answer described the existing order, with its current ClOrdID.

**Fix.** It has the ClOrdID of the rejected message.

**Test.** `TraderReplaceTest.theRejectionOfADuplicateNamesItsOwnClOrdIdAfterAReplace`.

**Cost.** None.
