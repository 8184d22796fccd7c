# Waiting quotes stalled the FIX gateway, or got no answer

An independent tester (a model) found both before 0.7.0, in the new [wait for replaced sides](../../decisions/fix-quote-size.md). At 2,000 quotes a second on an overloaded host, a partition
of 12 s stopped all answers: 6,464 of 60,000 had come 40 s after the load, and the event loop, which all sessions share, was still busy. Reading the cause showed the second bug.

**Cause.** Every report of a replaced side settled all unanswered quotes of the *last* side.

- Refused quotes accumulate on that side until its cancel is reported. That report was behind a backlog, and each report before it made several queries for each of those quotes.
- A quote whose side had sold out or been mass-cancelled during its wait, and which a later quote then replaced, was not of the last side any more. Only the next logon answered it.

The exposure was also kept as one maximum until the last measured posting had ended. So a posting that a slow site had long since cancelled could still make a whole partition's quotes too small.

**Fix.** A side that is not within its size subscribes, and is notified once, when it is or when a later side has replaced it. Each posting has its own exposure, which ends with it.

**Wrong guess.** The first version computed the maximum again whenever a posting ended. With thousands of postings that was quadratic too, and paused the answers for 10 s. `ExposureSet` counts the quantities instead.

The same load now gets all 60,000 answers, with 65 MB of live heap in the partition. It still exceeds that host's capacity, so answers take up to 15 s, many are `OVERLOADED`, and their order is not the quotes'.

**Tests.** `ReplacedSidesTest`.
