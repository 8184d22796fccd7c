# A posting was cancelled under another account's request id

**Found by.** The benchmark's checker.

**Symptom.** During the catch-up after a 60 s cut at 150,000 orders/s, a dealer got `CANCEL_PENDING` and `CANCELLED` for a posting that it
had cancelled as request 14,569. They carried the id 13,406, which was its cancel of another posting.

**Cause.** A site that has stopped a posting cancels it itself after 5 s. That timeout identified the posting by its row and request id.
Counter ids repeat across accounts, so another dealer's stopped posting could reuse both. The test gives the same symptom this way; the
other dealer's requests were not looked up in the record.

**Fix.** The timeout records the account too. The run was not repeated.

**Test.** `DelayedCancelTest.timeoutOfAStoppedPostingSparesAnotherAccountsPostingInItsRow`.

**Cost.** Rules version 5.
