# A hung gateway disk disabled cancel-on-disconnect

An independent tester (a model) found it in 0.5.0. With the redo log's writes delayed, a posting filled 40 s after its dealer had
disconnected.

**Cause.** The venue session was closed only after the next sync.

**Fix.** With cancel-on-disconnect it is closed after at most 500 ms. A hung disk can also block the event loop or stop the
reading of sockets, so a socket thread fails the gateway once a write has taken 25 s. That also keeps an order from being placed
late after its sync.

**Test.** `UnintendedTradesTest.cancelOnDisconnectRunsWhileTheRedoLogHangs`,
`StoreTest.failsOnceTheRedoLogHasHungForOver25Seconds`.

**Cost.** A gateway must be restarted after a stall of over 25 s.
