# Two local clusters could pick the same ports

**Found by.** `VenueSessionTest`, which sometimes failed to start its node while other tests ran on the host.

**Cause.** A cluster probed random ports by binding and closing them. They were then free until its nodes had started, and whenever a node was down.
Another cluster could pick them, and its probe alone could make a node's bind fail.

**Fix.** `PortReservation` holds the UDP port of the same number until the cluster closes, and probes a TCP port only under that lock. The kernel
releases it when the process exits.

**Rejected.** Lock files need a directory that all users can write. A node that binds port 0 cannot be named in the cluster file.

**Test.** `PortReservationTest`.

**Cost.** Five sockets for each node.
