# A refused JVM option made systemd restart a node indefinitely

An independent tester (a model) put `-XX:+UseG1GC` in `jvm_options`, where it conflicts with the built-in collector. The JVM exited with 1, and the
unit stops restarting only after 78.

**Cause.** `mulberry node` replaces itself with the node's JVM, so no code of ours sees the refusal.

**Fix.** If the operator supplies options, in the cluster file or the environment, `JvmOptionCheck` first starts a JVM with `--dry-run` and without
pre-touching the heap. Exit status 1 becomes 78 with the JVM's message, except for a shortage of memory, which can be transient. The launcher
checks the environment's options for its own JVM likewise.

**Rejected.** Dropping the built-in collector when another is named fixes one option of many. Adding 1 to `RestartPreventExitStatus` would also stop
restarts after transient failures. A supervising parent would take the process id that signals go to.

**Test.** `JvmOptionCheckTest`. **Cost.** One or two short JVM starts, and none with only built-in options.
