# A gap fill discarded FIX cancels that had arrived

An independent tester (a model) found it before 0.7.0. A QuickFIX C++ dealer with `PersistMessages=N` logged on with a gap, and sent a mass cancel from `onLogon`. It got no
answer, and the posting sold all 1,000.

**Cause.** The gateway asks for everything from the gap on. An engine that resends nothing answers with one gap fill up to its next number, which also covers the
messages that wait behind the gap. The gateway discarded those. Now that resent orders are refused, resending nothing is a natural setting.

| Option | Judgement |
|---|---|
| Ask only for the missing range | An engine may still fill beyond it, or send a SequenceReset without GapFillFlag |
| Run all that has arrived | A client that takes a gap-filled order for unsent, and sends another, trades twice |
| **Run the cancels and queries, and reject the orders, replaces and quotes** | Chosen. Every request has a definite answer |

**Test.** `SkippedMessageTest`.
