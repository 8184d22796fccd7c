# Many pending requests of one target

## Problem

`PendingRequests` keyed its rows by target, so all cancels and amends of a posting shared a hash chain. Each answer searched that chain,
unlinked from it and queued a review of every row in it. With 30,000 reprices forwarded to a home that was cut off, the heal stalled
other instruments for 9 to 20 s.

## Options

The first three were rejected on paper.

| Option | Verdict |
|---|---|
| Limit the pending requests of a target | Cancels must be accepted, and refusing the newest reprice leaves a stale price after the heal |
| The forwarding site drops amends that a later one supersedes | It cannot know that the home has not run them, so it cannot reject them |
| A second index and a list for all requests | One more insertion and deletion for every ordinary cancel |
| **Only the second and later requests of a target get keys of their own** | Chosen. An ordinary cancel pays a few more lookups, and entries of older rules keep their chain order |

Of the waiting cancels of a posting only the oldest is woken, and its final answer wakes the next. Waking all of them at each review of
the posting would be budgeted, but still quadratic in total. One acknowledgement wakes at most 256 requests in a step.

With both changes, the longest stall in one run of that workload was 125 ms, on a shared machine. I did not measure them apart.
