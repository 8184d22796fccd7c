# After a resume, a new order overtook a resting one

**Found by.** An independent tester (a model).

**Symptom.** A dealer repriced during a halt. After `resume`, new orders with a worse limit took the site's share ahead of a resting order.

**Cause.** A halted book's review is dropped, and the scan after a resume reaches the books only after all postings.

**Fix.** From rules version 5, an instrument's first order after a resume reviews its two books. That precedes the order's admission,
which records the index of its first event. Marking the books at the resume would be unbounded work for a resume of the venue.

**Test.** `ResumePriorityTest`.

**Cost.** One table look-up per order, once a shard has had a resume.
