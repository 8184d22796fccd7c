# Journal

Why Mulberry is built as it is: each problem, the options that were tried, their numbers, and the wrong guesses. An entry
describes its own time. The [manual](../docs/README.md) describes today's product.

| Directory | Holds |
|---|---|
| `decisions/` | One design decision per file, listed below |
| `measurements/` | Profiles and optimizations, listed below |
| [`verification/`](verification) | Runs of the simulator and the audit, and faults of the checkers themselves |
| [`bugs/`](bugs/README.md) | Single bugs, by subject |

## Read first

| Question | Choice | Holds |
|---|---|---|
| [How can a site sell without asking?](decisions/escrow.md) | From its own share of each posting, moved by logged transfers | Yes |
| [What happens to a partitioned site's quota?](decisions/reserve.md) | Idle quota is parked in a reserve that any two sites control | Yes |
| [When does quota move?](decisions/rebalancing.md) | Shares follow a forecast of each site's demand | Yes |
| [Which replicated log?](decisions/own-replicated-log.md) | Our own Raft, with no I/O, threads or clock | Yes |
| [May a restarted replica vote?](decisions/restart-rule.md) | Only after it has learnt what it may have forgotten | Yes |
| [When may a restarted site trade?](decisions/verified-disks.md) | Once a majority of each group's disks are verified as current | Yes |
| [What does a mass cancel end?](decisions/mass-cancel-on-arrival.md) | What each site accepted before it arrived there. It reads no clock | Yes |
| [How do events cross sites?](decisions/log-shipping.md) | The receiver asks in every heartbeat, and backlogs are paced | Yes |
| [Who ends a lost site's requests?](decisions/site-loss.md) | Every site follows the others' waiting orders, and a successor expires them | Yes |
| [What is a clock 500 ms off from?](decisions/reference-time.md) | NTP servers, or else the median of the sites' medians | Yes |
| [How is the engine's state stored?](decisions/paged-state.md) | In pages that a snapshot copies on write | Its trees were [replaced](measurements/engine-speed.md) |
| [How are faults found?](verification/simulator.md) | The production node runs in a seeded simulator | Yes |

## Other decisions

| Question | Choice | Holds |
|---|---|---|
| **Matching and cancels** | | |
| [May an order fill at a worse local price?](decisions/price-protection.md) | Within a bound; beyond it the order queues for the better price | Yes |
| [How is a block posting split?](decisions/block-books.md) | A shard detects that its books trade blocks | Yes |
| [How does a block get one fill at the best price?](decisions/whole-fills.md) | Its site claims the central book's fills, and every site sends its part | Yes |
| [How do claims stay right beside other orders?](decisions/contended-claims.md) | They are tested against one central book under contention | Yes |
| [How do 192 shards keep one daily value limit?](decisions/daily-value-limit.md) | Each fill spends its shard's allowance, which moves through one pool per firm and site | Yes |
| [How much of a quiet posting stays in a share?](decisions/size-aware-parking.md) | A quarter where orders are large, and otherwise a tenth | Yes |
| [Who checks tick and lot sizes?](decisions/instrument-rules.md) | Gateways refuse, and the engine moves quota in whole lots | Yes |
| [How long may an entry take?](decisions/work-budget.md) | A budget of rows, two search lengths and a clock per account | Yes |
| [What bounds the engine's memory?](decisions/engine-memory.md) | Leaders limit the rows of a node and of an account | Yes |
| [What does a cancel say of its target?](decisions/cancel-answers.md) | "Never ran" needs a logged check from all three sites | Yes |
| [Can a posting stop without an event?](decisions/logged-cancels.md) | The receiver logs an early cancel as its own | Yes |
| [What did a mass cancel cover at first?](decisions/mass-cancel.md) | What was stamped up to 1 s after it | Only before rules version 6 |
| [How are many requests of one target kept?](decisions/pending-requests.md) | The second and later ones get keys of their own | Yes |
| [How is an event encoded?](decisions/event-encoding.md) | A fixed header and varints, from one table | Yes |
| [Whose copy of a request has run?](decisions/sender-tags.md) | Its first event has the sender's tag | Yes |
| [What is a dealer promised in a partition?](decisions/dealers-in-a-partition.md) | Postings suspend by default, and the dealer is told which sites lack an amend | Yes |
| **Sites and operators** | | |
| [How does reference data spread?](decisions/control-plane.md) | As a set of changes with random ids, copied in log order | Yes |
| [When are two closes one?](decisions/close-ids.md) | When they have one id | Yes |
| [Who opens and closes the venue?](decisions/trading-day.md) | Each site, by its reference time | Yes |
| [What survives the loss of every site?](decisions/backup-and-restore.md) | The stable history of a backup. All quota goes into doubt | Yes |
| [How is a site without a control majority halted?](decisions/control-lease.md) | Its shards halt themselves when a lease ends | Yes |
| [Who made a change?](decisions/change-record.md) | A trailer on each change says so | Yes |
| [How is a replaced site told from its predecessor?](decisions/site-identity.md) | An identity on disk, checked in the handshake | Yes |
| [How is a replaced key refused?](decisions/replaced-keys.md) | By a list of revoked keys | Yes |
| [How is a cluster upgraded?](decisions/upgrades.md) | Site by site, with named state and negotiated rules | From the previous release only |
| [Which releases can run beside this one?](decisions/one-previous-release.md) | Only the previous one. Older rules only replay stored data | Yes |
| [What comes from libraries, and what is generated?](decisions/code-layout.md) | The log, key parsing, SBE lengths and comment wrapping | Yes |
| [How are replicas kept apart?](decisions/zones.md) | By `zone` first and load second, with single-voter changes | Yes |
| [Where do replicas and leaders go?](decisions/placement.md) | The control leader surveys, plans a few steps and stores nothing | Yes |
| [How is a dead node noticed?](decisions/failure-detection.md) | By 85 ms of silence, or by sockets that close before a killed process has freed its memory | Yes |
| **Storage** | | |
| [Which events does a replica hold?](decisions/history-coverage.md) | A replica with a gap compares its ranges with the other members', and readiness, placement and the fetch use that answer | Yes |
| [How large may a cache or queue be?](decisions/heap-budget.md) | Each is a part of the heap | Yes |
| [How many write-ahead logs?](decisions/write-ahead-log.md) | One per node, in recycled files | Yes |
| [How large is the log?](decisions/log-size.md) | 512 MiB. The shared disk still stalls, and the gain is unproven | Yes |
| [Which thread writes the log?](decisions/log-io-uring.md) | Optionally the shard loop, through io_uring | Yes |
| [How is history indexed?](decisions/history-files.md) | By its file names | Yes |
| [Who reads and writes history?](decisions/history-thread.md) | One thread per shard loop, of whose time reads get half | Yes |
| [Must a new replica or site have the history before it trades?](decisions/snapshot-first-recovery.md) | No: it starts from a snapshot, and fetches the newest events first | Yes |
| [How is history fetched over a slow link, from peers that may lack it?](decisions/history-fetch.md) | With explicit refusals, a window that the requester names, and an adaptive timeout | Yes |
| [How does a status query avoid scanning history?](decisions/request-index.md) | A tree of id ranges per account, built while the node is idle | Yes |
| [What does a start pay for old changes of reference data?](decisions/shared-reference-data.md) | Their rows only: versions share their pages | Yes |
| [How does a replica catch up?](decisions/state-transfer.md) | Snapshot and history are fetched independently | Yes |
| [When is an export complete?](decisions/export-completeness.md) | A marker event moves an idle frontier on demand | Yes |
| [How is history followed?](decisions/event-subscription.md) | The client reads stable pages | Yes |
| [How does matching skip a blocked counterparty?](decisions/counterparty-permissions.md) | A bit per pair in each shard; an order plans by posting where sums would include a blocked one | Yes |
| [Where is a dealer's traded value counted?](decisions/quote-protection.md) | In each shard for a hard bound, and on every node for the whole account | Yes |
| [How are trades and open orders reported?](decisions/trade-reports.md) | The client merges pages of each origin log; a firm never changes | Yes |
| [Where are an order's terms, and refusals, recorded?](decisions/order-record.md) | In a trailer of the first event that no replica decodes; in bounded files of each node | Yes |
| [What does a bust change, and who logs it?](decisions/trade-busts.md) | No balance; any site that has the fill | Yes |
| [How does Python connect?](decisions/python-client.md) | Through the Java library in a child process | Yes |
| **The order path** | | |
| [When does a loop send and propose?](decisions/pacing.md) | At paced intervals, in a pipeline of stages | Yes, with [other intervals](decisions/loop-scheduling.md) |
| [What paces a busy shard loop?](decisions/commit-rounds.md) | Its log: one proposal and one packet per peer for each write | No: [it gained nothing](measurements/switched-scheduling.md) |
| [May a loop leave its CPU?](decisions/preferred-cpu.md) | While another thread occupies it; a second thread moves it back | Yes |
| [How are the threads of a node scheduled?](decisions/loop-scheduling.md) | No loop spins, followers use the loops' idle time, and intervals follow the round trip | Partly: [a busy shard loop polls](measurements/switched-scheduling.md) |
| [Where do followers get CPU time?](decisions/apply-thread-pool.md) | On the shared CPUs, and in the idle time of each gateway loop's | Yes |
| [How does a leader avoid cache misses on its engine's objects?](decisions/object-prefetching.md) | It loads them in one loop | Yes |
| [What does a shard loop do first?](decisions/apply-scheduling.md) | Raft, then the entries that clients await | Yes |
| [How do thousands of sessions reconnect?](decisions/handshake-queue.md) | Through a queue in the node and a limit in the client | Yes |
| [When are checkpoints taken?](decisions/checkpoint-schedule.md) | Evenly spaced over the log | Yes |
| [When do followers apply?](decisions/deferred-apply.md) | In rounds | No: [on the apply thread](decisions/loop-scheduling.md) |
| [Who owns the sockets?](decisions/peer-transport.md) | The loops, with TLS in per-thread buffers | Yes |
| [Who protects a TLS record?](decisions/tls-records.md) | OpenSSL, with a key that is expanded for each record, after BoringSSL's handshake | Yes |
| [How does a client learn of a revoked key?](decisions/signed-revocations.md) | From any node, with the authority's signature | Yes |
| [How long may a TLS key be used?](decisions/tls-key-limit.md) | A stream closes after 256 GiB | Yes |
| [How does a gateway talk to a shard?](decisions/gateway-feed.md) | Through one ordered subscription, with no retransmission | Yes |
| [How much of a loop may background work take?](decisions/background-share.md) | One slice of each iteration, and a third of the time | Yes |
| [How does a close end ten million postings?](decisions/close-without-pending-cancels.md) | The close is the pending cancel of all, and each home logs one event per posting | Yes |
| [When does a confirmation wait?](decisions/confirmation-delay.md) | At a high read rate, for its trader's next answer | Yes |
| [How fast are reads?](decisions/gateway-reads.md) | Each is timed at two sizes; bulk history is the slowest | Yes |
| [Can one account delay another?](decisions/account-fairness.md) | The account with the least work is served first | Yes |
| [How is a slow fill explained?](decisions/flight-recorder.md) | Each loop always records its delays, and `bench` joins them by event index | Yes |
| **Clients** | | |
| [Where may a resend start?](decisions/resend-site.md) | Only at the request's first site. Any other resolves it | Yes |
| [How do sessions leave a failed node?](decisions/client-failover.md) | Over standby connections | Revised by the next row and by failure detection |
| [Can a client skip the gateway's hop?](decisions/direct-to-leader.md) | With one session per leading node | Yes |
| [Which request ids does `bench` send?](decisions/bench-request-ids.md) | The client library's, translated back after the run | Yes |
| [What slows a report stream?](decisions/report-flow-control.md) | A byte limit that the client moves | Yes |
| [How does the FIX gateway survive a crash?](decisions/fix-gateway.md) | One transaction for everything, with output held until its commit | Yes |
| [What if a FIX order is resent?](decisions/fix-resends.md) | One with an unknown id is never placed | Yes |
| [Which FIX fields are accepted?](decisions/fix-field-allow-list.md) | Those on an allow-list, with one price unit and currency | Yes |
| [How much can a replaced FIX quote sell?](decisions/fix-quote-size.md) | Its size, counted from its answer | Yes |
| [Which FIX session layer?](decisions/fix-sessions.md) | Our own, with QuickFIX/J's parser and dictionary | Yes |

## Measurements

- [Pacing background writes](measurements/background-write-pacing.md)
- [The baseline](measurements/baseline.md)
- [The time of a CI run](measurements/ci-time.md)
- [CPU per request in the client library and the gateway](measurements/client-cpu.md)
- [Loops spin on CPUs of their own](measurements/dedicated-cpus.md)
- [The engine's cost per request](measurements/engine-speed.md)
- [What the engine costs in the cluster](measurements/engine-in-the-cluster.md)
- [What the venue controls cost](measurements/venue-controls.md)
- [What a request costs a gateway loop](measurements/gateway-cost.md)
- [A second thread for a busy gateway loop](measurements/gateway-capacity.md)
- [The load generator's own delay](measurements/generator-tail.md)
- [Gateway cost and overload](measurements/gateway-overload.md)
- [An idle node's CPU](measurements/idle-cpu.md)
- [Warm-up, compiler and collector options](measurements/jvm-options.md)
- [One site at the highest rate](measurements/one-site-throughput.md)
- [The time from a restart to readiness](measurements/restart-time.md)
- [What a shard loop spends outside the engine](measurements/shard-loop-cpu.md)
- [The least that a request costs in the kernel](measurements/socket-floor.md)
- [What batches of sockets gain](measurements/socket-batches.md)
- [Release 0.7.0 beside 0.6.0 and the baseline](measurements/release-0-7-0.md)
- [The speed of release 0.7.1](measurements/speed-of-0-7-1.md)
- [The heal at the peak](measurements/heal-at-the-peak.md)
- [Each scheduling option's own effect](measurements/switched-scheduling.md)
- [Scaling out on VMs](measurements/scale-out.md)
- [Where the time goes, and how much of it is the host's](measurements/where-the-time-goes.md)
- [What the tail at the peak is made of](measurements/tail-latency.md)
- [The harder target: a million instruments and ten million postings](measurements/harder-target.md)
