# Cancels take seconds when a gateway cannot read its sockets

**Open.** Found by an independent tester (a model).

**Symptom.** One site of three nodes shared four CPUs with the load generator, at 250,000 orders/s over 4,000 connections. Cancels took 10 s or more.

**Where they wait.** The generator explains only a part. It lagged by 3 to 7 s and left up to 11 MB of answers unread. But with four CPUs of its
own, 100,000 orders/s and a lag of at most 0.1 s, cancels to nodes on two CPUs still took 9 s.

Commits took 63 ms on average. The slowest iterations of a gateway loop took 0.1 to 1 s, and single sockets held 600 KB of unread requests throughout.
A loop handles about 500 requests of an account per iteration. All accounts with more, which are the dealers, then share 1,000 per iteration, and a cancel
cannot overtake the requests of its connection. At 250,000 orders/s on two CPUs, a quarter of the connections were also lost, and cancels took 38 s (with the attempt below).

**Failed attempt.** Giving each waiting account its 500 requests per iteration passed the first test below, and is reverted. In the first setting the slowest cancel
took 9.0, 9.9 and 14.5 s, against 9.7 to 12.9 s in four runs without it. In the second it took 9.1 and 14.8 s, against 9.0 and 9.1 s. The later runs with it also
had unrelated changes. A loop that cannot even refuse requests as fast as they arrive probably needs a connection for cancels that it reads first.

**Tests.** `FairnessTest.eachAccountWithWaitingInputGetsItsRowsInEveryPoll` and `aCancelOvertakesTheUnreadOrdersOfItsConnection`, which are expected to fail.
