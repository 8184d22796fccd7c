# The answer to a quote from a partition's first second waits for the heal

Open. An independent tester (a model) saw it in about a fifth of its fuzz rounds.

**Cause.** The gateway does not know of the partition yet, so it posts the full size, and the venue assigns a share of it to the unreachable site. That site can also still fill the previous
side, so the gateway reduces the new one. If the reduction needs quota back from that site, it stays pending, and the answer waits for it.

**Options, considered by reading only.** Answering while the reduction is pending breaks the guarantee that at most the quote's size trades after its answer: the gateway cannot tell whether the
site received the new side. Rejecting the quote breaks the guarantee that a rejected quote has not traded, for the same reason. Posting a side only once its predecessor's cancel is final
would narrow the window, but leaves the instrument unquoted for a round trip at every requote. None is both small and safe.

**Test.** `ReplacedSidesTest.aQuoteFromThePartitionsFirstSecondIsAnsweredBeforeTheHeal`, expected to fail.
