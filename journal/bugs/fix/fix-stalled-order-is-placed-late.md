# A FIX order that waited in a socket was placed late

An independent tester (a model) found it before 0.6.0. After a pause of the gateway of 100 s, 20 of 20 IOC orders from the start of
that pause filled, although the limit is 30 s.

**Cause.** A message's age began when the gateway parsed it. SendingTime was not used, because a client's clock may be 120 s off.

**Fix.** The connection's fastest message gives the offset of the client's clock, and any excess over it counts as age.

**Rejected.** That minimum alone would refuse every order after a step of either clock, until the next logon. So a delay of over 10 s
causes a TestRequest, whose answer bounds the offset from the other side.

**Test.** `BlockedSessionTest.theWaitInTheSocketCountsTowardTheAgeOfAnOrder` and `aStepOfAClockAgesOrdersOnlyUntilATestRequestIsAnswered`.

**Cost.** After a step of over 30 s, orders are refused for one round trip.

## An unanswered TestRequest

A reviewer (a model) saw that the TestRequest was never repeated. A client that discarded it during a gap of its own had all orders refused until its next logon.
The first delayed message after 10 s now causes another (`BlockedSessionTest.anUnansweredTestRequestAfterAStepOfAClockIsRepeated`). That costs nothing.
