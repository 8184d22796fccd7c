# Recording who made each change

**Problem.** Nothing said which operator had changed a limit, halted an instrument or disabled an account.

| Option | Why not |
|---|---|
| A line in the node's log | Lost with the node, and different at each site |
| A record of its own in the control log | A command's changes are separate Raft entries, so a failover can keep the change without the record, or the reverse. Release 0.4.0 also stops applying changes at a kind that it does not know |
| **A 17-byte trailer on each change** | Chosen. It cannot be separated from the change, and release 0.4.0 stores and relays it unread |

The listing derives its text, and each previous value, by replaying the control log on a background thread. Concurrent changes stand in a
different order in each site's log. The trailer therefore holds the length of its author's log, which is a Lamport clock: sorting by it
gives one order everywhere, and a wrong wall clock cannot put a resume before its halt.
