# A replaced host that booted again lost accepted fills

**Found.** An independent tester (a model) replaced the host of a1 under load and then started the old one. Both were admitted,
and 5 of 9 runs lost up to 438 accepted fills or failed their export.

**Cause.** A peer was its certificate's name. The restart rule assumes that a process has ended when its successor recovers, so
each of two live processes could form a quorum with a different peer.

**Fix.** Safety and choice are separate. `ProcessFence` orders the processes of a name by a generation, and drops all but the
highest. A node sends its table of generations ahead of any later message, because in a group of five the leader may never meet
the successor. `DuplicateDetector` chooses: before a node admits a process that it has not met, it connects to that name's
address. If another process answers, the newcomer is refused and exits with 78. A process that learns of a later one exits with
70, because that one may have ended since.

**Rejected on paper.** A directory id that the control group commits: the control group needs the node's vote to commit it, a
restored backup has a superseded id, and a cloned virtual machine has the current one. The latest start wins: that is the old
host. The address alone: peers get a new cluster file or DNS answer at different times. A set of superseded random ids: a peer
that remembers only a dead process would evict its successor.

**Limits.** The generation starts as the wall time. A process that meets a higher generation which started before it raises its
own, so a clock that was set back needs no operator. If no process answers at the address, the old host is admitted as the node on
an old disk, and counts toward the minority of stale disks. Other sites do not compare generations.

**Tests.** `ReplacedHostScenarioTest`, `DuplicateProcessTest`, and the simulator's fault `replaced_host_returns`, which leaves the
address check out. 1,500 seeds passed with 425 such faults.
In one of them, a stalled link delivered a table late to a node whose clock had been set back. It took its predecessor for a later
process, exited, and recovered at its next start.

**Cost.** Transport version 4. One more handshake for each restarted peer, or 3 s once if its address drops packets. A few
volatile reads per message.
