# A line break in a message started a line of the log

**Found by.** An independent tester (a model).

**Symptom.** The error for a cluster file's key with `\n` took three lines, two of which began with the file's text.

**Cause.** The log wrote messages verbatim.

**Fix.** The log's pattern indents every continuation line of a message. An exception's text in a stack trace is still verbatim.

**Test.** `LogConfiguratorTest`.
