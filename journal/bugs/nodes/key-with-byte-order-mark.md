# A node refused a key file with a byte order mark

**Found by.** An independent tester (a model), before any release had it.

**Symptom.** The node exited with 78. Release 0.6.0 reads the same file.

**Cause.** Bouncy Castle's parser, which replaced a lenient decoder, finds a block only at the start of a line.

**Fix.** The mark is removed first, as in the cluster file.

**Test.** `KeyFileTest`.
