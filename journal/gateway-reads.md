# Reads

`ReadBenchmark` times each read at 100,000 and 1,000,000 fills on a new local cluster:

```sh
./mulberry cluster start
java --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -cp 'cli/target/lib/*' \
  testbed/src/test/java/dev/mulberry/testbed/ReadBenchmark.java .mulberry/cluster/cluster.toml
```

## Bulk history is the slowest

The guess was that JSON formatting dominated. It was wrong. On an 8-core VM, 1.55 million events took 6.7 to 7.7 s with a
direct JSON writer at the leader, and 6.1 to 8.5 s with formatting moved to the gateway. The move stays, because it takes
that work off the shard's threads. The likely limit, not yet profiled, is that every page decodes whole blocks of all three
origin logs again, one page after another on the hot shard.

## Shortcuts that gave wrong answers

- Quota pages counted postings in price order, so trading between two pages omitted or repeated some. A copy at the leader
  was right but took one long step. Pages now follow row numbers, which are stable and equal on every replica.
- A status query started at the request's first local event, and missed an earlier cancel at another site. Only the local
  log is now skipped, and only for an order that ran.
- The stable history ended at the engine's frontier, and so included local fills that no other site held yet. It now ends
  before the first unconfirmed one. Applying that to acknowledgements too would keep an idle venue's last trades out.
- After retention, each origin log started at its own boundary, which left gaps. The simulator found that.
