# The only process of a node exited as superseded

**Found.** An independent tester (a model) started a node with a clock that was an hour fast, and restarted it with the correct
clock while its peers were paused for 70 s. When they resumed, it exited with 70. No release had this bug.

**Cause.** A process could raise its generation above its predecessor's only in its first minute.

**Fix.** The limit does not apply to the first table that a process receives. Until then it has exchanged no message in its site, so
it is equivalent to a process that has just started.

**A delayed table.** A table that is delayed by more than the time between the two starts makes the predecessor look like a later process.
The node exited with 70, and recovered at its next start. We first rejected a tolerance at the first contact, because it is safe
only if no message precedes the first table. But the transport ensures that: a connection exists only after its hello's table is
merged. So a process now takes another for its predecessor if its first table puts that start less than 60 s after its own.

**Open.** The first peer has restarted too and knows no predecessor, and a later table is delayed in that way. The process receives
the same bytes at the same time in a second run, in which the table is prompt and a successor really started 1 s after it. There, both
may have acknowledged entries, so it must recover again, which is what the exit and restart do.

**Rejected on paper: a generation that is stored on disk.** It would separate those runs only on a current disk, not on an old or empty one. Two copies of one disk
would also derive the same next generation, and the fence admits both processes of an equal generation. That needs further machinery, to save one automatic restart.

**Test.** `ProcessFenceTest`.

**Cost.** Nothing.
