# One EAGAIN from io_uring stopped a node

An independent tester (a model) injected EAGAIN into one `io_uring_enter` with strace. The node exited with 70, although the call's manual says
to retry. By reading, a short write or an EAGAIN completion did the same.

**Cause.** `RingLogWriter` treated every result but the batch's full length as a disk failure.

**Fix.** `ResumableWrite` tracks the unwritten remainder. After EAGAIN, EINTR, a submission's EBUSY or a short write, the loop submits the remainder
400 µs later. The batch is completed once, after its last byte, so neither the durable positions nor the continuity record include a partial batch.
A refused entry is withdrawn from the submission ring, because the call that sets the workers' CPUs would otherwise submit it uncounted.
Every other error, and a write of zero bytes, still stops the node: after a failed sync, a retry can succeed although the data is lost.

**Rejected.** Retrying at once would spin on the shard loop while the kernel lacks memory. Rewriting the whole batch after a short write
might never progress. Delegating to the writer thread needs a second way to write an exported batch.

**Tests.** `ResumableWriteTest`, and `RingLogWriterTest` with a pipe. Its test that a short write stops the node became two: the remainder is
written before anything is durable, and a failure after a short write stops the node. **Cost.** No added system call or allocation.
