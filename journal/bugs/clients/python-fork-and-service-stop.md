# A fork or a service's stop left a Python dealer's postings live

**Found by** two independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| With an idle `multiprocessing` worker, 900 of 900 traded 15 s after the dealer's death, despite cancel-on-disconnect | The worker kept the child's input open | A fork handler closes the session's descriptors in the new process |
| An order of a forked process gave the parent's order its outcome | Both counted the same call ids on one pipe | The same handler fails the inherited calls and all later ones |
| A service manager sent SIGTERM to every process, and the dealer's last `cancel_all` raised `UNAVAILABLE` | The child exited at the signal | The package starts it with SIGTERM, SIGINT and SIGHUP ignored. It still exits at the end of its input |

Ignoring SIGTERM in `mulberry session` itself would keep `timeout` and `kill` from ending an interactive session.

**Cost.** One more `exec` of a shell per `connect`.

**Tests.** `test_a_forked_process_neither_uses_the_session_nor_keeps_it_open` and `test_the_child_ignores_sigterm_and_keeps_jvm_output_out_of_its_answers`.
