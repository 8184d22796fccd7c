# Cancels take seconds when a gateway cannot read its sockets

**Partly fixed; the target of 1 s at twice the capacity is open.** Found by an independent tester (a model).

**Symptom.** One site of three nodes shared four CPUs with the load generator, at 250,000 orders/s over 4,000 connections. Cancels took 10 s or more.

**Where they wait.** The generator explains only a part. It lagged by 3 to 7 s and left up to 11 MB of answers unread. But with four CPUs of its
own, 100,000 orders/s and a lag of at most 0.1 s, cancels to nodes on two CPUs still took 9 s.

Commits took 63 ms on average. The slowest iterations of a gateway loop took 0.1 to 1 s, and single sockets held 600 KB of unread requests throughout.
A loop handles about 500 requests of an account per iteration. All accounts with more, which are the dealers, then share 1,000 per iteration, and a cancel
cannot overtake the requests of its connection. At 250,000 orders/s on two CPUs, a quarter of the connections were also lost, and cancels took 38 s (with the attempt below).

**Failed attempt.** Giving each waiting account its 500 requests per iteration passed the first test below, and is reverted. In the first setting the slowest cancel
took 9.0, 9.9 and 14.5 s, against 9.7 to 12.9 s in four runs without it. In the second it took 9.1 and 14.8 s, against 9.0 and 9.1 s. The later runs with it also
had unrelated changes. A loop that cannot even refuse requests as fast as they arrive probably needs a connection for cancels that it reads first.

**Fix.** The cause was not the order of a connection's requests, but that nothing shortened the queue. Refusals began only behind a full read of 128 KiB, spared posts, and ended for good after 1 s.
Waiting input got 1,000 requests of an iteration however long that was, and [the iterations took seconds](overload-sustains-itself.md#the-remaining-causes).

- Input that has waited 300 ms is refused, except for its cancels, until the gateway has caught up. After 1 s one request in 16 passes, so that a loop which can only refuse still fills something.
- Waiting input gets a third of a saturated loop's time.

**Results.** One site of three cold nodes with `cores = 1` shared three CPUs, at 100,000 orders/s for 12 s over 4,000 connections. That is about twice what they fill. One run each, on a host with other work.

| Build | Filled orders | Slowest cancel | Cancels over 5 s | Median cancel of the last second |
|---|---|---|---|---|
| 0.7.0 | 215,000 | 13.0 s | 8,940 | 0.7 s |
| With one read of a peer per iteration, and all sockets in each | 452,000 | 11.1 s | 5,732 | 0.7 s |
| As kept | 557,000 | 6.0 s | 139 | 1.4 s |

The first setting above, at 250,000 orders/s, was not run again. The second row showed the last cause: the answers of other nodes' leaders got one read of 128 KiB per iteration, like any client.

**Open.** The queues' minimum lengths are counts, not times: 256 requests per shard are over a second on such a node. Lower ones would refuse orders after every stall of the disk, and were not tried.
About 2,800 sessions also moved to another node in that run, and each replayed its reports. `AdmissionTest.answersACancelWithinASecondAtTwiceTheCapacityOfASlowShard` is expected to fail.

**Options not built.** A cancel that overtakes its connection's orders would change the outcome of a post, its amend and its cancel. A second connection for cancels doubles the handshakes. A threshold
of 50 ms would refuse a list of 600 orders after one pause of the host.

**Cost.** A burst that the gateway needs over 300 ms to read now loses posts too.

**Tests.** `FairnessTest.waitingInputOfManyAccountsIsReadWithinASecondOnASaturatedLoop` and `ordersAheadOfACancelInWaitingInputAreRefusedWithinASecondOnASaturatedLoop`. They count the time of a loop that polls
every 100 ms. Two older tests with the same input count polls of 1 ms, which is stricter. They were first deleted with this fix, and are restored: both are still expected to fail.
