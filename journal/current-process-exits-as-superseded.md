# The only process of a node exited as superseded

**Found.** An independent tester (a model) started a node with a clock that was an hour fast, and restarted it with the correct
clock while its peers were paused for 70 s. When they resumed, it exited with 70. No release had this bug.

**Cause.** A process could raise its generation above its predecessor's only in its first minute.

**Fix.** The limit does not apply to the first table that a process receives. Until then it has exchanged no message in its site, so
it is equivalent to a process that has just started.

**Open.** A table that is delayed by more than the time between the two starts makes the predecessor look like a later process.
The node exits with 70, and recovers at its next start. Ignoring the start times at the first contact was rejected on paper: it
is safe only if no message precedes the first table, which the fence cannot check.

**Test.** `ProcessFenceTest`.

**Cost.** Nothing.
