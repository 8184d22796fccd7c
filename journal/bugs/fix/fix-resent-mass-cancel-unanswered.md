# The PossResend of a mass cancel got no answer

An independent tester (a model) found it in 0.5.0. The repeat of an accepted mass cancel was ignored.

**Cause.** A repeat was answered with its order's status, and a mass cancel has no order.

**Fix.** It gets the stored acceptance or rejection again.

**Test.** `RememberedRequestsTest.theRepeatOfAMassCancelGetsItsAnswerAgain`.

**Cost.** None.
