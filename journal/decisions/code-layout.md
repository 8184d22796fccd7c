# Code layout, and plumbing from libraries

**Problem.** A design review of release 0.6.0 counted about 60 public methods in `ShardEngine`, 18 volatile fields without a named writer in `NodeContext`, four hand-written lists of SBE lengths, and three meanings of "cut-off". The log stream and the parsing of keys were hand-written.

| Subject | Choice | Not chosen, and why |
|---|---|---|
| `ShardEngine` | Three classes hold the reads: `ShardQueries`, `ShippingView` and `ControlView` | Interfaces on the engine would have left every method in one class |
| Restore checks | `node.identity` merged into `node.recovery` | Moving only the site identity made a package cycle. `RollbackCheck` stays in `shipping` and `SiteRollbackCheck` in `control`: both packages depend on `recovery`, and the checks depend on them |
| `PendingRequests` of the client | The rare paths moved to `RequestRecovery` | Moving the matching of reports would have added an object to the prefetched path of every answer |
| The ledger's writers | `LedgerAccessTest` follows calls into the state tables, and lists each method that writes without an event | A rule that forbids all such writes is false: stop flags and work queues concern one site only |
| SBE lengths | XSLT generates `BlockLengths` from each checked schema | `sinceVersion` alone is too strict, because released senders appended fields within a version. A processing instruction marks those nine positions; a custom attribute would fail other tools' validation of the public schema |
| The log | Logback, configured in code, with its asynchronous appender | That appender drops silently, so a subclass counts. It covers only the logger, so the FIX gateway logs its fatal error instead of printing it |
| Private keys | Bouncy Castle's `PEMParser`, which the server already had | The PEM API of JDK 25 is a preview |
| Long comments | The formatter wraps Javadoc: 1,854 comment lines exceeded 120 columns, and none does now | It breaks `{@snippet}`, so examples use `<pre>` |
| "Cut-off" | It means only the end of a retired site's log | "Final index" would have renamed the released command `site cutoffs` |

**Checks.** For every template id and versions 0 to 7, the generated table of the command log equals the former list, apart from the entry header and three commands with variable data, which `EntryProcessor` still names. In the client protocol, three answers of schema version 3 or lower now decode without the fields that version 4 appended. The cost on the order path was not measured separately.
