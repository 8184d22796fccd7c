# A FIX replace got two final answers after the loss of a site

A random load of an independent tester (a model) showed it, for 2 of 14,753 requests: a replace got 150=5 or a rejection, and another
rejection after the retirement.

**Cause.** The surviving sites held the start of a reduction but not its end, so they ended it again. The gateway ignored a second final
report only for cancels.

**Fix.** A report of any answered request is treated as unsolicited. A posting whose reported terms are void is cancelled, as before.

**Test.** `DealerReplaceTest.aReplaceWhoseAnswerIsLostWithItsSiteIsNotAnsweredTwice`.

**Cost.** None.
