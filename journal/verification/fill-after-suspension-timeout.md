# The audit reports a fill after its suspension timeout

**Open and untraced.** Two runs of the audit with `--features fix --seed 1`, on a host with about twice as many runnable threads as CPUs, each violated `FILL_WITHIN_SUSPENSION_TIMEOUT` once.
An earlier run did not. They ran on changes for 0.7.1; the seed was not run on 0.7.0.

| Fill | First event of the home that the site had not acknowledged | Delay; the limit is 1.6 s | Faults before it |
|---|---|---|---|
| At a | An `IMPORTED` event of b | 2.37 s | A cut from c to a healed 3 s before that event. Site a was then partitioned for 0.9 s, until 0.5 s before the fill |
| At c | An `IMPORTED` event of a | 2.53 s | A cut from b to c lasted until 0.5 s after that event, and one clock of b was 2 s slow |

Both missing events are acknowledgements, and both follow a one-way cut. The checker takes what a site holds from its last `IMPORTED` event. If a site can import an acknowledgement without logging one before
its next fill, the checker is wrong. Otherwise `ContactTime` counted a heartbeat too early, and a dealer's cancel could be as late.

**Next.** Run that seed on both releases, keep the directory, and export the shard's history around the fill.
