# A pipe to head, and the audit of a trader's export, raised false alarms

**Found by.** A model that used the product as an operator and a trader would.

**Symptom.** `mulberry status | head -3` reported a closed output or a full disk. `mulberry audit` of a trader's export printed `FAILED: 4 violations`.

**Cause.** The JVM ignores `SIGPIPE`, and `PrintWriter` keeps only a flag for all write errors. The audit counted the events that a trader may not see as missing.

**Fix.** A write error is no failure if standard output is a pipe. The file's type decides, because the text `Broken pipe` depends on the locale. The command
keeps its own exit code: 141, as after `SIGPIPE`, would tell a script with `pipefail` that an executed order had failed.

An export with violations in which no event has an account name is refused with a request for an operator's export, since only that has names. It still exits with 1.
A column for the exporter's role was rejected: existing exports lack it, and it would change the bytes that two sites compare.

**Test.** `StandardOutputTest` and `HistoryAuditTest.asksForAnOperatorsExportInsteadOfCountingHiddenEvents`.

**Cost.** An operator's export that has lost every event with an account gets the same message.
