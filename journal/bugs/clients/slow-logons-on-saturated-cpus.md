# A cancel's answer waits for a logon on saturated CPUs

Found by an independent tester (a model), who ran the audit's nine nodes, each with `cores = 2`, on four CPUs.

**How it showed.** Six violations of `CANCEL_IS_LOCAL` in two runs, with delays of 5.0 to 6.9 s. The five that the audit printed
belonged to sessions that had just moved to the site, or that a node had logged out during an election. Other logons at running
sites timed out after 8 s, and peer handshakes after 10 s. A third run had delays of up to 7.0 s, again after moves.

**Cause.** Handshake threads ran at nice 10, and so got about a tenth of a busy thread's CPU time. On one CPU with five busy processes,
the last of 15 simultaneous handshakes took 1.38 and 1.73 s in two runs, and 0.15 and 0.22 s at normal priority.

**Fix.** They keep the priority of the process.

**Test.** `HandshakePriorityTest`. It shows the priority, not the delay.

**Cost.** After a node fails, up to four handshake threads per node compete with the loops as equals.
