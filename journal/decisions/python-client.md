# How does Python connect?

The only Python was an example that packed the wire format by hand. It could not sell, cancel, send heartbeats or resume.

| Option | Why not, or why |
|---|---|
| A native Python client | The session logic is about 6,000 lines of failover, resends and resume tokens, which the simulator checks. A second copy would have none of those checks |
| A JVM inside Python, through JPype | A compiled dependency, which cannot be installed without a package index |
| **`mulberry session --json` as a child process** | Chosen. It costs a JVM's start and a pipe, and serves any other language too |

## Decisions

- **Every output line answers a call.** With pushed fills, one pipe has two bad choices when the application stops reading them: an unbounded queue in Python, or answers stuck behind fills.
  A stream is read by a long poll instead.
- **A stream of fills has its own session.** Pausing the reports of the trading session would also stop the answers to its orders. The test leaves 15,000 fills unread while it trades.
- **One token per batch.** A token has a position for each shard and site, about 2 KB, so one per fill would be ten times the fill.
- **A `float` price and an unknown member are errors.** A misspelt `time_in_force` would otherwise trade as IOC.
- **An in-tree build backend of 40 lines.** setuptools needs a download under pip's build isolation, and a wheel in the repository would go stale.
- **At the end of its input the command waits only 2 s.** The first draft waited for every answer. If Python died with a cancel pending in a partition, that would have delayed cancel-on-disconnect by 30 s.
- **No thread of the application holds a lock that an answer needs.** See [the hangs](../bugs/clients/python-session-hangs.md).

The hand-packed example stays as `examples/wire_protocol.py`, because it is the only client that shows that `docs/integrating/protocol.md` suffices without the generated codecs.
