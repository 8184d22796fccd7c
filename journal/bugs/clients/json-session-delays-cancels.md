# A symbol's lookup or 16,384 pending calls held back a mass cancel

**Found by** an independent tester (a model).

**Symptoms.** While the session's site was down, two postings with new symbols delayed a mass cancel by 60 s, and another site filled meanwhile. In a partition, 17,000 cancels that could not become final kept
a mass cancel, or the end of the input, from being read for 30 s.

**Cause.** The thread that reads the input blocked: on each lookup, and on a limit that counted calls that only waited for the venue.

**Fix.** It blocks only while the other process leaves answers unread. `RequestQueue` holds the requests behind a lookup in their order, each within its own timeout. A cancel overtakes all but those of its
instrument, and a mass cancel of all instruments ends those that cannot be sent yet. `SymbolLookups` asks the other sites for a cancel's symbol after 1 s, so that the library can relay the cancel.

Loading all instruments at the logon would cost 20 pages per session in a venue of 60,000, and miss the later ones. A queue per symbol would be simpler, but would reorder one thread's orders.

**Cost.** A program that outruns the venue is no longer slowed at 16,384 calls. It gets `OVERLOADED` at the library's limit of 65,536 unanswered requests.

**Tests.** `RequestQueueTest` and `AnswerWriterTest`.
