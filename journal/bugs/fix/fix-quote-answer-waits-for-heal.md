# The answer to a quote from a partition's first second waits for the heal

Open. An independent tester (a model) saw it in about a fifth of its fuzz rounds.

**Cause.** The gateway does not know of the partition yet, so it posts the full size, and the venue assigns a share of it to the unreachable site. That site can also still fill the previous
side, so the gateway reduces the new one. If the reduction needs quota back from that site, it stays pending, and the answer waits for it.

**Options, considered by reading only.** Answering while the reduction is pending breaks the guarantee that at most the quote's size trades after its answer: the gateway cannot tell whether the
site received the new side. Rejecting the quote breaks the guarantee that a rejected quote has not traded, for the same reason. Posting a side only once its predecessor's cancel is final
would narrow the window, but leaves the instrument unquoted for a round trip at every requote. None is both small and safe.

**Why no answer exists once the side is posted.** Two runs look the same at the dealer's site. In one, the other site lacks the new side and fills nothing. In the other it has filled the previous side, imported the new one and
filled its share of that. The second run contradicts both QuoteStatus 0 and 5, so the gateway can give neither. That also holds when [several replaced sides](fix-quote-size-on-slow-link.md) exceed the size.

**Mitigation.** The gateway reports such a side once with 150=D and `ANSWER_PENDING`, so the dealer knows that it is live. QuoteStatus 10 (pending) would be a second answer, which programs that expect 0 or 5 could take for a rejection.

**Left to try.** The engine could keep a replacement's whole quota at its home until the replaced posting's cancel is final. Only one side would then be exposed. But other sites would have no share for a round trip after every quote.

**Test.** `ReplacedSidesTest.aQuoteFromThePartitionsFirstSecondIsAnsweredBeforeTheHeal`, expected to fail.
