# Padded queries exhausted a node's heap

**Found by.** An independent tester (a model).

**Symptom.** 10,763 queries with 60,000 extra bytes each, from a trader limited to one request a second, ended a node with
`OutOfMemoryError`.

**Cause.** The gateway kept each whole frame, and counted it as 512 bytes. Extra bytes are legal, because later schemas append fields.

**Fix.** It keeps only the fields that it knows. No other handler keeps the frame of an account that is not an operator.

**Test.** `AccessControlTest.keepsNoPaddingOfAQuery`.

**Cost.** None.
