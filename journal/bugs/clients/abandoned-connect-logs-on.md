# A connect that had timed out still logged on

**Found by** an independent tester (a model).

**Symptom.** After `connect(...).orTimeout(...)` and a second `connect`, the listener booked each fill twice, and cancel-on-disconnect never ran.

**Cause.** Nothing closed a session whose future the application had ended, and the application never got that session.

**Fix.** Any failure of the future closes the session. A `get` that times out does not end the future, which can still deliver the session.

**Cost.** None.

**Test.** `MulberryClientTest.cancellingAConnectClosesItsSession`.
