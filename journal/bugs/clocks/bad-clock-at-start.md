# A node that started with a bad clock reported nothing

An independent tester (a model) started a node 2 s fast. It did not stamp, but neither logged nor counted that.

**Cause.** Only changes were reported, and a process starts in the failed state.

**Fix.** The first result is reported too: at once if the offset certainly exceeds the limit, and otherwise after 30 s, so that a normal
start raises no alarm.

**Test.** `TimeServiceTest`. **Cost.** None.
