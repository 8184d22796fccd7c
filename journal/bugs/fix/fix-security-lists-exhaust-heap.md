# Concurrent security lists exhausted the FIX gateway's heap

An independent tester (a model) found it in 0.5.0. 400 sessions each requested the list of 60,000 instruments.

**Cause.** Each session read its own list, which counted toward the memory budget only when it was sent.

**Fix.** The gateway reads one list at a time, and counts it as soon as it is complete.

**Test.** `SerialQueriesTest`.

**Cost.** A list waits for those requested before it.
