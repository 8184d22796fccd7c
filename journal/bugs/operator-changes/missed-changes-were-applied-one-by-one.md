# At a heal, a shard traded under a mixture of two control versions

**Found by** an independent tester (a model). A pair that was blocked until after the close traded at the heal. So did the crossed books of 250 instruments that had been
halted before the open.

**Cause.** A shard's leader proposes the difference between the engine and the newest reference data as many commands, in a fixed order of kinds. The engine ran waiting orders after each command
and at the end of each entry, and an entry ends after 4 KB, or after 64 bytes while a request is pending. An unblock or a resume could thus take effect before a halt that preceded it.

**Fix.** From rules version 7 a `BeginControlVersionCommand` precedes the difference, and the engine runs no order, grant or scan until the `ControlVersionCommand` that ends it. The commands are
consecutive, so no request lies between them. If their leader is lost, the next one logs nothing until its node has that version, and then completes it.
A control leader also holds its announcement, for up to 1 s, while it imports the rest of another site's log. It used to do so only after a restriction.

| Rejected | Why |
|---|---|
| One entry for the whole difference | 60,000 instruments exceed an entry, and the engine also matched between the commands of one entry |
| Restrictions first, relaxations last | A dealer's rule can be both. Between two unblocks, an order would fill at the worse price |
| Entries that may log nothing while the version is incomplete | Requests that share the last entry would be refused |

**Test.** `ControlVersionScenarioTest`. The simulator's `ControlVersionChecker` now judges every fill by the reference data of the last version that its shard has completed.
**Cost.** One command of 20 bytes per shard and change. A new leader whose node is behind an incomplete version refuses requests until the change arrives.
