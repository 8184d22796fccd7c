# A cancel's answer waits for a logon on saturated CPUs

**Open.** Found by an independent tester (a model), who ran the audit's nine nodes, each with `cores = 2`, on four CPUs.

**How it showed.** Six violations of `CANCEL_IS_LOCAL` in two runs, with delays of 5.0 to 6.9 s. The five that the audit printed
belonged to sessions that had just moved to the site, or that a node had logged out during an election. Other logons at running
sites timed out after 8 s, and peer handshakes after 10 s. A third run had delays of up to 7.0 s, again after moves.

**Likely cause.** Handshake threads run at nice 10, and so get about a tenth of a busy thread's CPU time. No run has confirmed this.

**Why it is open.** At normal priority, the handshakes of a failed node's sessions would compete with the loops, which can cause
elections. That needs a test at peak load, and has not been tried.

**Test.** `HandshakePriorityTest`, which is expected to fail. It shows the priority, not the delay.
