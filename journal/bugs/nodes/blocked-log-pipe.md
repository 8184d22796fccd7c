# A log pipe that nobody read stopped a node's control loop

**Found by.** An independent tester (a model).

**Symptom.** The node filled after `halt` had exited with 0, stayed ready, and ignored SIGTERM.

**Cause.** The logger wrote to standard error on the calling thread, under one lock.

**Fix.** In a node and in the FIX gateway, Logback's asynchronous appender queues 4,096 messages, which its own thread writes. An exit waits at most 500 ms for it.

**Test.** `BlockedLogTest`, `NonBlockingAppenderTest`.

**Cost.** Messages beyond the queue are dropped, and the log says how many. Output that bypasses the logger still waits. SIGKILL can lose the last lines.
