# A cancel behind an open gap was dropped with its connection

An independent tester (a model) found it before 0.7.0. A cancel, mass cancel or QuoteCancel that had arrived behind a sequence gap neither ran nor got an answer
if the connection ended or the session was reset first. It ran only if the client resent it, which a reset prevents.

**Cause.** The queue behind the gap was discarded as a whole.

**Fix.** At the end of input, a logout or a reset, the queued cancels run in sequence, and the connection waits up to 1.5 s for the venue's acknowledgements.
Their MsgSeqNums stay unused, so the next Logon requests them again. Four rules make that safe:

- No queued order or quote runs, and its resend on another connection is not placed.
- A replace that precedes a queued cancel is refused, because the cancel may name its ClOrdID.
- The refusal of such a cancel is not stored. If the replace that it names is in the gap, a stored refusal would also reject the resend, which used to run.
- The resend of an accepted cancel or mass cancel is known by its ClOrdID. QuoteIDs are reused, so a QuoteCancel is remembered with its MsgSeqNum and first sending time.
  Otherwise its PossDup would end what other sessions have posted since.

**Option not taken.** Running each cancel on arrival and again in sequence would also cover a crash of the gateway. But it changes the answers after every ordinary gap:
the second run of a cancel would be rejected as too late.

**Limits.** The queue is in memory, so after a crash of the gateway these cancels run only if they are resent, like any message that it has not processed.
All queued cancels run in one step, which only the gap's limit of 20,000 messages bounds; that step's duration was not measured.

**Tests.** `CancelBehindGapTest` and `RepeatedCancelAndQuoteTest`. The wait for acknowledgements has no test against a venue.
