# An interrupt made a Python stream skip a batch for good

**Found by** an independent tester (a model).

**Symptom.** A reader that caught each `KeyboardInterrupt` booked 193 of 30,000 fills. The next token covered the skipped batches.

**Cause.** `read_next` forgot its pending read before it decoded the batch, which takes most of the time. An interrupt between the write of a read and its assignment also orphaned that read.

**Fix.** The reader thread decodes. The stream stores a read before it is sent, sending it is idempotent, and it is forgotten in the statement before the `return`, where the interpreter
runs no signal handler. A `read_next` that finds an earlier read pending now keeps its own timeout, instead of waiting up to 60 s.

Blocking signals in `read_next` does not work: another thread receives them, and the handler still runs in the main thread. Deriving the acknowledgement from the next read would deliver each batch that the application had in hand twice.

**Cost.** See [the hangs](python-session-hangs.md), whose fix shares the code.

**Test.** `test_an_interrupt_at_any_point_of_a_read_skips_no_fill` raises the interrupt at each function entry and each return from C in turn.
