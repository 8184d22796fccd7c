# A book image was older than a report before it

**Found by.** An independent tester (a model).

**Symptom.** 169 of 1,003 images that followed a dealer's `AMENDED` had the previous price.

**Cause.** An image waits for its account's turn at the gateway, while reports are written at once.

**Fix.** The gateway skips an image that does not cover the session's reports, and reads the book again. Dropping it in the client would
lose the last update of a book that then stays unchanged.

**Test.** `QueryTest.sendsNoBookThatIsOlderThanAReportBeforeIt`.

**Cost.** A skipped image is replaced at least 10 ms later, so an account with constant reports in a shard gets fewer images of its books.
