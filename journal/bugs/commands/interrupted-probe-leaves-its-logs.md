# An interrupted `mulberry probe` left its logs

**Found by.** An independent tester (a model).

**Symptom.** After SIGTERM, the nine logs stayed in the directory. They take 9 GiB by default.

**Cause.** Only a `finally` block deleted them.

**Fix.** The JVM also deletes them at its exit. SIGKILL still leaves them.

**Test.** `ProbeCommandTest`.
