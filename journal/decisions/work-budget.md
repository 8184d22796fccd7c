# The engine's work budget

## Problem

An entry had a budget of 192 steps, but a book review was one step, and it searched the whole book for each of 256 orders. With 50,000
all-or-none postings and 256 unfillable resting orders a step took 3 s, about 85 ns per posting visited. Parking changed the book every
2 s, so the stall repeated with no further request. The same limit of 256 hid a fillable order behind unfillable ones for good.

## Options

| Option | Why not |
|---|---|
| A lower limit on each search | An entry holds 250 orders, and 250 searches of 4,096 postings still take 90 ms |
| A search that resumes at a posting | The book changes in between, so a partial sum proves nothing, and a minimum must be filled in one entry |
| An index of waiting orders by minimum | It skips orders that exceed the book's sum, but not these, which fail only on the combination |
| **Two search lengths, and a clock per account** | Chosen |

These were compared on paper only. With the choice, the longest entry of that book, in which all 256 orders arrive, visits 13,280 rows in 3.6 to
3.9 ms of CPU time on a busy host (20 ms before compilation). Under rules version 3 the longest visits 35 million rows in 2.3 s.

Every attempt may walk 32 postings. It may walk 5,120 if the entry has budget left and its account's virtual clock is at most 2 ms ahead.
Otherwise it is suspended, and its timer is set to that clock. So one account's backlog never stands in front of another's order, and
it needs no queue of its own. The long search is charged when it is scheduled: charging afterwards would let all the orders of one
entry fall due together.

A review passes over 256 orders and then leaves a cursor for background steps. A change to the book restarts the first step at once, but
not the cursor, which a busy book would otherwise keep from ever reaching the end.

## What failed

At first one minimum served all steps of waiting orders, and each scan step was followed by the steps that it caused. In a hot book with
minimums every fill causes a review, so reviews took both: under the audit's load a mass cancel's sweep advanced by one row per entry, and took
up to 11 s. Now scans run first and alone, each kind of step has its own minimum, and a review that mostly passes over orders starts from the best one
only once per entry.

## What is still proportional to another account's size

- A resting order waits for the review to pass the orders ahead of it in its own book, a few hundred per entry. A queued order also matches at its own timer.
- An order takes the postings under a mass cancel that precede its fill out of the book, 5,120 per step. Its account is not charged for them.
- A minimum is reached in one step, with up to 4,096 fills.
- An import is bounded by its size in bytes, not by the budget, because its events are already committed.
