# A mass cancel that reused an id was accepted and ended nothing

**Found by** reading the documented limits. A script that always sends id 1 was told that its second mass cancel had been accepted.

**Cause.** Every copy with a known id counted as a repeat.

**Fix.** If every shard concerned knows the id, the gateway answers `REQUEST_ID_REUSED`, unless the copy may be a resend. Refusing every copy without
an age was the first idea, and is wrong: a client that never got the first answer has no age to send, and would be told that a mass cancel which
ran had changed nothing. A copy may be a resend if:

- its `ageMillis` is not 0. The library sends -1 whenever an earlier copy may have run;
- its connection resumed a report stream within the last 30 s, which is all that a released client shows of a resend;
- an earlier copy on its connection has no final answer, or the gateway itself has sent it to a second leader.

From schema version 4 a client marks every resend, so the second condition applies only to earlier versions.

**Still open.** A reused id is accepted in the remaining cases, because its bytes are those of a resend. That includes a Java session that may have used the id before: an
application that resends after its own timeout or restart makes the same calls as one that reuses an id, and is promised the first answer again.

**Test.** `MassCancelAcceptanceTest`. **Cost.** A deliberate repeat without an age, on a connection that resumed nothing, is now refused.
