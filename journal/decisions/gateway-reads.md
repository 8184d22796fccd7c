# Reads

`ReadBenchmark` times each read at 100,000 and 1,000,000 fills on a new local cluster:

```sh
./mulberry cluster start
java --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -cp 'cli/target/lib/*' \
  testbed/src/test/java/dev/mulberry/testbed/ReadBenchmark.java .mulberry/cluster/cluster.toml 1 10
```

## Bulk history is the slowest

The guess was that JSON formatting dominated. It was wrong. On an 8-core VM, 1.55 million events took 6.7 to 7.7 s with a
direct JSON writer at the leader, and 6.1 to 8.5 s with formatting moved to the gateway. The move stays, because it takes
that work off the shard's threads. So was the next guess, that pages decode blocks repeatedly. On 32 cores the same read takes 1.4 to 1.9 s,
and a node's compiler used several times the CPU of its reads: the 8-core figure mostly measured ten cold JVMs.

| Stage, per event | Before | Change | After |
|---|---|---|---|
| Decoding blocks, in the background | 0.2 µs | None | |
| JSON at the gateway, which is serial for a session | 0.46 µs of the thread's 0.71 | Names as bytes; items without maps | 0.29 µs of 0.67; no gain end to end was measurable |
| Export, in a cold JVM | 14 µs | One parser per page, no map per row, four formatting threads | 5.4 µs |
| Status of an unknown order, 300,000 events of the account | 247 ms | The request id is tested during the scan, not after the merge | 115 ms |

The gateway's thread sets the roofline at about 1.4 million events/s per session, and a read reaches 60 to 70% of it. With a
formatting thread per core the export used 11 µs per event. The status search is still linear in the account's history. Request ids
in the blocks' filters would fix that, but every replica would then decode every event once more as it writes it.

## Long searches blocked short ones

In a fault run on VMs, the repeats of 4 of 325,938 cancels had no answer after 25 s. We did not capture the queue, but the code had a
matching cause, which a test reproduces. A query kept one of its session's 16 slots until its last step. During a partition a
reconnecting dealer repeats thousands of pending cancels, and each searched to the end of the history for a final report that did
not exist. The engine now tells that a posting's cancel is still pending, and a query releases its slot after each step.

## Shortcuts that gave wrong answers

- Quota pages counted postings in price order, so trading between two pages omitted or repeated some. A copy at the leader
  was right but took one long step. Pages now follow row numbers, which are stable and equal on every replica.
- A status query started at the request's first local event, and missed an earlier cancel at another site. Only the local
  log is now skipped, and only for an order that ran.
- The stable history ended at the engine's frontier, and so included local fills that no other site held yet. It now ends
  before the first unconfirmed one. Acknowledgements were first exempt, because nothing acknowledges an idle venue's last ones.
  But a lost site's export could then hold void events, and no survivor could continue it. A leader now takes their confirmation
  from the peers' heartbeats. It logs that index, since a new leader at a cut-off site would otherwise show a shorter stable history.
- After retention, each origin log started at its own boundary, which left gaps. The simulator found that.
