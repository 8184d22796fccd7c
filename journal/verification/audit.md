# An independent audit of the promises

## Problem

The simulator and the benchmark's checker were written with the product, and share its assumptions. A reviewer who had
written none of it listed the promises from the requirements and the manual alone, and checked them from outside.
[docs/concepts/guarantees.md](../../docs/concepts/guarantees.md) is the result: the five promises, their limits, and the method.

| Promise in the manual | Checked in 0.1.0 by |
|---|---|
| The five guarantees; idempotent retries; exactly-once reports; a rejection changes nothing; order terms; amend and cancel totals; a DAY order gathers until it fills; cut-offs and in-doubt quantity | 26 rules on real processes, each proved on a corrupted record |
| FIX behaviour; TLS and Netty use; file durability and permissions; NTP; query paging | Reading the code |
| Price-time priority, halts, rate limits, cancel-on-disconnect, retention, export, groups of five, placement, replacing a site, damaged, full or hung disks, latency | Not audited; their own tests only |

Two choices found the most. Buying all remaining inventory at the end tests conservation through the public interface,
without trusting a quota query. And sessions move and restart all the time (each about every 25 s), so a stream that is
catching up is a normal state instead of a rare one.

## Findings

No run showed an oversell, a lost accepted or confirmed fill, diverged final histories, or an event stamped by a bad clock.

| Fault | Evidence | Fix |
|---|---|---|
| A DAY order stopped gathering for good when one request was not worth sending | 11 to 213 of about 5,000 postings could not be bought, in all runs but one | It keeps a timer while the venue could fill it |
| The status of a cancel that was repeated at a second site omitted the first site's reports | 1 to 3 of about 2,500 checks | Other origins are searched from their start |
| A site served its unconfirmed events as stable history, and they became void when it was retired | Read in the code, then seen in a run | Stable history ends before the first unconfirmed event. Trailing `IMPORTED` events remain a stated limit |
| A cancel could end as `OUTCOME_UNKNOWN`, and was then not retried | 162 of 302,384 at peak | The library retries it |
| A replay did not catch up with a saturated shard, and a cancel's answer waited behind it | 8,138 of 152,331 cancels were answered over 5 s late, even after the first half of the fix; one committed in 0.4 s and was answered after 22 s | Orders are refused after 1 s of replay, and a cancel is acknowledged ahead of the replay |
| A session that had only *read* beyond a retired site's cut-off was never told the cut-off, and got `HISTORY_LOST` on that shard forever | One unsold posting in one run; a new rule then failed 3 of 3 reruns | The rejection comes with `LogClosed` |
| A node that fetched history after a restart crashed while syncing it | 3 of 3 restarts at peak. The simulator also caught it | No request while the sync is pending |
| Postings with minimums made the hot book's cost per request grow | Loop iterations of 10 to 100 ms | The tree skips by minimum |
| `getQuota` paged by offset over a changing book, and could omit or repeat a posting | Code | Pages continue by posting row |
| A cancel that overtook an amend did not stop it | Code | It does |
| With NTP servers, a slewed clock passed the check until the next poll. `CLOCK_MONOTONIC` is slewed too, by chronyd at up to 8.3%, against an assumed 50 ppm | clock_gettime(2), chrony.conf(5) | Distance from the site's median counts as uncertainty |
| FIX: an order resent long after a lost connection was placed at its old price; a rejected replace stayed pending; a rejected mass cancel lacked tag 532; five tags that change an order's meaning were ignored | Code | Refused, reset, added and refused |
| A data directory that the node created was world-readable, and generated secrets were not synced before use | `ls`, code | Mode 0700, and synced |

## Wrong guesses

- The checker's first two alarms were its own. It took an application's retry for a new write, and it reported an oversell
  when a lost site had sold from a posting whose `POSTED` report never left that site.
- It first waited for equal digests before buying the rest. Parking logs events for over a minute after the last order, so
  this looked like slow recovery.
- On virtual machines, 960 accounts at 150,000 requests/s made a quarter of all cancels late, before and after the first
  replay fix. With 96 accounts and batched writes the same rate passes, and the network tunnel of the recorder's machine still
  takes 88% of a core. The packet rate is the likely limit there, but the larger case was not rerun.

## Final pass of 0.1.0

On the product code of commit 8aa838a. Both runs asked for 150,000 requests/s, and violated no rule.

| | One host, 32 cores | Nine 6-core virtual machines |
|---|---|---|
| Options | `--seconds 50 --accounts 960 --seed 3 --node-setting log_mib=256` | `--seconds 80 --accounts 96 --seed 2 --lose-site c` |
| Faults | Two old disks, a kill, five partitions, clock steps of nodes and of a site | Power loss of a node and of a whole site, a real clock 2 s fast, a site destroyed and retired |
| Requests sent | 4.8 million: the saturated host sent only 97,000/s | 11.8 million, 148,000/s |
| 1: posting states within their quantity; uncancelled postings fully accounted for | 3,278,057; 85,064 | 6,164,508; 128,630 |
| 2: reports found in the final history | 11,197,398 | 23,861,288 |
| 2: fill reports of a cut-off site not confirmed early; of a lost site, confirmed and kept | 453,444; none | none; 6,769,257 |
| 3: events identical at every live site | 7,261,057 | 17,355,971 |
| 4: cancels, none rejected or over 5 s late | 154,420 | 336,866 |
| 5: events within the clock bound | 5,025,019 | 12,126,464 |

Twelve more runs, of eight seeds, sent 6,000 requests/s for 70 s with the full mix of faults on 8 cores. Seven of them lost a
site. Eleven passed.

Two runs on this code failed, and each was followed by a change to the audit, not to the product:

- The first run on virtual machines had 79 requests without a final answer. The three that it printed were orders queued at
  the destroyed site. The rule exempts those, but the checker knew of the retirement only on shards where a session had seen
  void events. That such an order gets no final report is now a stated limit.
- **Not conclusively explained:** seed 60, with site a lost, left 386 units of one of 4,937 postings unsold. The posting traded
  at both survivors until the load ended, and got no fill at all from the final order. That order was probably refused with
  `HISTORY_LOST`, which a session still gets once per shard. The recorder now retries it and logs that. Four reruns passed, but
  none needed the retry. To continue, repeat
  `audit/run --rate 6000 --seconds 70 --accounts 240 --seed 60 --lose-site a` with the node settings `cores=1` and `log_mib=64`. The simulator
  has since bought out a side of every book at the end of each seed, and found no stranded quota ([simulator.md](simulator.md)).

## Assumptions about libraries, standards and the file system

| Assumption | Read against | Result |
|---|---|---|
| `fdatasync` covers a file's size; a new or renamed name needs its directory synced | fsync(2) | Holds for the log, snapshots and history files. **Not synced:** the data directory's own name, directories that a killed process had created, exports, certificates and `operator.hash`. All now go through `DurableFiles` |
| `sync_file_range` only paces, and reports write errors | sync_file_range(2) | Holds: an error stops the node, and `fdatasync` follows |
| Direct writes are aligned; reads and writes may be short | open(2), `FileChannel` | Holds |
| `Files.exists` is false only for a missing file | JDK source | **False:** also after an I/O error, so an unreadable log directory looked empty. It now stops the node |
| Any client accepts the certificates | `openssl verify -x509_strict` | **False:** they lacked the key identifiers of RFC 5280. `init` adds them, and keeps the authority's name and key. Netty's `CertificateBuilder` silently replaced the key that it was given, which the upgrade test caught, so Bouncy Castle now signs directly |
| A node refuses a key that is not its certificate's | Code | Unproven, so the node now checks at its start |
| Key updates and session tickets need no delegated task | JDK `HandshakeContext` | Holds |
| QuickFIX/J bounds its memory | `Session.java` of 2.3.1 | **False:** it queues every message after a gap, and loads a whole resend. Both are bounded now |
| It stores a message before it sends it, and validates before `fromApp` | The same | Holds |
| Logon fields that the gateway does not read are harmless | FIX 4.4 dictionary | **False:** NewPassword was ignored, and HeartBtInt 0 disabled cancel-on-disconnect for a silent client. Both are refused, as are five more order fields |
| An OrderCancelReject means that the replace has no effect | Code; only excerpts of the FIX 4.4 order state matrices were available | **False:** a stored replace older than 30 s was rejected before the replay reported it as done. The gateway now queries its status first |
| Only fills are lost with a site | The client's `onHistoryLost` | **False:** a FIX dealer kept a void price, or a void mass cancel, while the survivors filled at the old price. Such postings are now cancelled |
| An existing FIX data directory is private | Code | **False:** only a new one got mode 0700 |
| The unit restarts a failed node | `systemd-analyze verify` | It parses. It kept systemd's default limit of five starts, and resolved a relative `data_directory` on the operator's machine. Both are fixed; it has still not run under systemd |
| The alert rules parse, and name real metrics and buckets | `promtool check rules` and `check metrics` 2.42, and a node's `/metrics` | Holds. Counters have no help text. No alert was made to fire |
| Both TLS streams survive key updates, a full socket, a reset and `close_notify`, and deliver nothing corrupt | tcnative's `ssl.c`, `SslHandler`; `TlsStreamTest`, against the JDK's TLS | Holds. `SslHandler` closes before it reports why, so the portable stream lost the cause; fixed |
| One AES-GCM key may serve a whole connection | RFC 8446 section 5.5, as quoted in Erlang's `ssl` | **False:** it recommends a key update after 2^24.5 full records, about 390 GB. Since 0.3.0 a connection closes after 256 GiB |
| An older node only meets unknown *kinds* of control change | Code | **False:** an unknown policy name or restriction stopped it. It now asks for an upgrade |

## The audit of 0.2.0

A second reviewer added site replacement, groups of five, damaged files, halts, leader routes and the outcome of orders at a lost
site. There are now 28 rules, and a request at a retired site is no longer excused from having an answer. Retention, price-time
priority, rate limits, cancel-on-disconnect, export, placement and FIX still have only their own tests.

| Fault | Evidence | Fix |
|---|---|---|
| An accepted cancel was never repeated if its site was lost and replaced at the same addresses, so the posting kept filling | 3 of 28,000 simulator seeds, then a scripted scenario | The library repeats it on every new connection |
| An order ran after it had been refused, when a duplicated first batch reopened a subscription of a gateway that had restarted | 1 seed | A leader remembers the ids of earlier processes |
| A lost site's last round trip, up to 3.4 s, kept setting the survivors' interval between grants, so orders were refused needlessly | 3 seeds | Only available peers count |
| An order got no final report if its site's log closed between two of its events | Code | Survivors follow an order from its first partial fill. A FOK order can still be left partly filled, which is a stated limit |
| A resume token, used with another leader route, skipped the fills of the shards that had moved | Code | The token names its shards |
| `findLeaderRoutes` armed cancel-on-disconnect, and failed if one node was down | Code | It probes with default options |
| Routed sessions on a node of 0.1.0 each received every shard's reports | 225,085 surplus reports during an upgrade | The library filters too |
| The documented rolling upgrade would have crashed the remaining nodes of 0.1.0 | Code | Nodes of one site refuse the other release; a site is upgraded as a whole |

The first of these survived the audit's own replacement runs, whose sessions move to another site after 8 s without a connection.
Two of the reviewer's findings were wrong: batches of a retired site are dropped before they can confirm anything, and the final
probe's exemption for the static policy is reachable. One run was aborted by the audit itself, which waited for a retired site's
nodes to enforce a resume.

### Changed fault tests and checkers

| Change | As strict? |
|---|---|
| `ClockMonitorTest`: two sites stamp indefinitely at (+300, −150) ms instead of (+300, −300) | Stricter on safety, **weaker on availability**. The pair cannot be told from (+900, +300), so the old test demanded a violation of promise 5. The limit is in the manual |
| The simulator's timestamp checker is keyed by incarnation | Yes, and it now checks nodes on retired disks too |
| `EscrowChecker` shows a lost site only its own void events | Yes. It had demanded that a second lost site's cancel count void fills of the first, which that site never held |
| The batched policy gets twice the quota wait in the final probe | Yes. The probe is new, and still demands the whole quantity |
| `failed-seeds.csv` became seeds 1 to 32 and scripted scenarios | Yes: those seeds no longer replayed their schedules |
| Scenario 7 blocks elections during its set-up | Yes. Its assertions are unchanged |
| `RandomVenueTest` need not reach `PROXY_JOIN_VOTE`; `QueryTest` expects 10 pages; `SiteLinkReportTest` lost the refusal of a retirement during a join | Yes. Each follows a change of behaviour, and scenarios cover the proxy vote |
| `StreamingTest` demands an immediate cancel only on a quiet shard | The same test under a narrower name. On a busy shard a cancel now waits for the 4 ms tick |
| The benchmark's timestamp check allows for a step of its host's clock | Yes without a step. With one, the bound is wider for the whole run, and the report states the step |

### Runs

The virtual machines had six cores per node, 70 ms between sites, and clocks set from −240 to +240 ms. The simulator failed 8 of 28,000
seeds on cbb1c20, 8 of 30,000 on acbafa8 and 1 of 30,000 on 3963134.

| Commit | Test bed | Requests/s sent | Faults | Result |
|---|---|---|---|---|
| fa85c83 | One host | 6,000 | Seed 60; site a lost and replaced | Passed |
| fa85c83 | One host, five replicas | 6,000 | Seed 61; site c lost | Aborted by a bug of the audit, before any check. Not repeated |
| 739b442 | One host | 60,000 offered | Seed 3, with damaged files | Passed |
| bcc0971 | One host | 20,000 offered | Upgrade from 0.1.0, site by site | **Failed:** surplus reports on leader routes |
| cbb1c20 | VMs | 142,000 | Power loss of a node and a site, a clock 2 s fast, a partition; a site erased, retired and replaced | Passed |
| 40c0115 | One host | 105,000 | Seed 3 | **Failed:** 321 of 159,053 cancels late |
| acbafa8 | VMs | 44,000 | Upgrade from 0.1.0, a full disk | Passed |
| 3963134 | VMs | 149,000 | Power loss of a node and a site, a clock 2 s fast, a full disk, a partition | Passed |
| 3963134 | VMs | 14,000 | A site's machines destroyed; retired, and replaced on new ones | Passed |
| 3963134 | One host | 145,000 | Seed 3 | **Failed:** 40 of 202,675 cancels late |

## The audit of 0.3.0

A third reviewer added 11 rules, 39 in all: for limits, cancel-on-disconnect, FIX, retention, and an order's minimum at a cut-off.
Price-time priority, export, placement and FIX drop copies still have only their own tests.

| Fault | Evidence | Fix |
|---|---|---|
| A cut-off could leave a FOK order partly filled, and the manual only said so | Code | The fills of one match are imported together. A match of over 1 MB is still split |
| The FIX gateway sent no heartbeat and never timed out a client, so cancel-on-disconnect missed a dead one | QuickFIX/J sets the interval in its own acceptor, which the gateway does not use | The gateway sets it |
| After a site loss, FIX fills that were newer than the saved resume token were never busted | 1,342 of 8,484 fills | The session resumes with its unconfirmed events |
| A FIX posting whose remainder was all in doubt stayed open | 31 violations in one run | It is cancelled |
| A FIX order that was replaced at once got no acknowledgement | 30 violations in 5,049 orders | It gets one in any state |
| A FIX replace or mass cancel whose first answer was lost with its site was never settled | 1 of 2,887 replaces; code | Both are continued. The mass cancel has no test |
| A FIX replace with an unknown outcome was rejected; a failed lookup refused a mass cancel; Yield and Spread were ignored | Code, against volume 4 of FIX 4.4 | The posting is cancelled; the message is resent; both are refused |
| A resent FIX cancel was answered twice | 3 of 1,613, on VMs | Only its first final report answers it |
| A repeat of a final cancel got no answer in 23 to 31 s | 4 of 325,938, on VMs | A session's queries take turns, and a pending cancel needs no search. A unit test shows the blocking; that it caused these four is inferred |
| The previous audit's late cancels, and seed 17520 | Above | [history-thread.md](../decisions/history-thread.md), [site-loss.md](../decisions/site-loss.md) |

Following one order found no detour. It found two pairs of classes in `node` that shared a name, and steps that the architecture page
omitted. The manual understated the delay of deferred reports, and omitted two limits of cancel-on-disconnect. These are corrected.

| Assumption | Read against | Result |
|---|---|---|
| Logon, sequence gaps, resends and timers | QuickFIX/J 2.3.1: the message handling of `Session`, and `AcceptorIoHandler` | Holds, except for the heartbeats |
| −1 does not block, and no wake-up is lost; a receive returns 0 if it would block and −1 at the end | Netty 4.2.21: sources of `ManualIoEventLoop` and `Socket` | Holds |
| A cancelled registration leaves epoll; removing `SslHandler` releases its engine once | The calls in the bytecode of 4.2.21, whose sources were unavailable, and an earlier `EpollIoHandler` | Holds |

**Wrong guesses.** 700,000 equal fills compress to 4 bytes each, so the first retention run filled no segment. And the checker demanded
answers to postings of a session whose reports it did not record, at a site that was then lost.

### Changed fault tests

| Change | As strict? |
|---|---|
| `FailoverStallTest` | **Weaker by default:** a pause, power loss or cut may stall 300 ms instead of 110 to 200. The old limits were first replaced, and after review are tested with `fast_failure_detection` |
| `FailoverTest` keeps its limit, but sets the former 80 ms timeout | Yes for that setting. The default of 260 ms is tested against 400 ms |
| The final probes allow for a late change to the `static` policy (seeds 20022 and 2096) | Yes. They still demand the whole quantity |
| The simulated operator empties a disk that adopted a retired identity (seed 12392) | Yes. All three disks were old or empty, and this is the documented remedy |
| Simulated archive copies keep both files of one name | Yes. It follows the corrected procedure |
| `FixGatewayTest` restarts the gateway before the retirement, and expects a cancel for an unknown replace | The first is stricter; the second had demanded the fault |
| `BackgroundQueueTest` shares time instead of turns | Yes. It follows the fix |

### Runs

All but seeds 3 and 60 had `--features limits,disconnects,fix`. The virtual machines were as above, with `--seconds 80 --accounts 96`.
Peak runs asked for 150,000 requests/s.

| Test bed | Seed and faults | Requests/s sent | 08a9977 | ddc7b77 |
|---|---|---|---|---|
| One host | 3, with `--seconds 50 --accounts 960 --node-setting log_mib=256` | 98,000; 112,000 | Passed | Passed |
| One host | 4, likewise, and site b lost | 96,000; 112,000 | Passed | Passed |
| One host, five replicas | 72, with retention, and site c replaced | 4,000 | Passed | Passed |
| One host | 60, site a lost | 6,000 | Passed | Passed |
| VMs | 2: power loss of a node and a site, a clock 2 s fast, a full disk, a partition | 142,000; 145,000 | **Failed:** the two faults on VMs above | **Failed:** 90 cancels late |
| VMs | 5: a site cut off, erased, retired and replaced | 46,000 | Passed | Not repeated |
| Simulator | Seeds from 1 | | 2 of about 12,400 failed, both in the test code | 15,000 passed; 14 of 14 planted bugs caught |

Before the freeze, four of six runs at 4,000 to 6,000 requests/s failed, with the FIX faults and wrong guesses above.

| Checks on ddc7b77 | VMs | One host, seed 4 |
|---|---|---|
| 1: posting states within their quantity | 4,999,607 | 3,682,883 |
| 2: reports in the final history; confirmed fill reports of the lost site kept | 20,999,116; none | 12,923,065; 3,336,228 |
| 3: events identical at every live site | 14,547,493 | 7,834,556 |
| 4: cancels, none refused; over 5 s late | 328,248; **90** | 171,509; 0 |
| 5: events within the clock bound | 11,526,498 | 5,947,916 |
| Orders within their limits; postings cancelled on disconnect; FIX fills that match the history | 2,597; 304; 12,374 | 2,506; 96; 10,034 |

The late cancels were on two quiet shards of a site that was recovering from a power loss. Both guesses of the time, a report stream that had not
started and logons during the warm-up, were wrong ([client-failover.md](../decisions/client-failover.md#a-stall-in-one-direction)).

## The audit of 0.4.0

A fourth reviewer added 8 rules, 47 in all: for price-time priority, mass cancels, exports, placement and FIX drop copies. The new faults are
stalled client connections, fixed schedules and a node-by-node upgrade. No run showed an oversell or diverged histories, or lost a fill from the history.

| Fault | Evidence | Fix |
|---|---|---|
| A session stayed on a connection that delivered reports but no requests | A proxy: 79 of 7,694 cancels late. After the first fix, a dealer with large reads: 2,117 of 256,016 | Other input stops counting 1.5 s after an unanswered request |
| A cut between a gateway and one leader held cancels for the whole cut | Code. The first fix moved sessions for ever if there was no leader, and kept each in memory | The session is logged out once. Such a cut on VMs then delayed cancels by 2.8 s at most |
| A cancel was refused for good at a node that lacked its instrument, and an older mass cancel could replace a newer one in the library | Code | It is retried; the larger id stays |
| A post or order that was in flight ran after the mass cancel that covered it | Code, then 5,527 violations at peak. One posting still filled 17 s later | Every site remembers the mass cancel |
| That memory ended after 20 s, so a posting that was imported after a longer outage filled | 7 fills on VMs; 137 after a partition of 35 s on one host | It lasts until every site has acknowledged the mass cancel |
| No survivor could continue an export from a site that was then lost. The manual only said that digests could differ | `--after` and `--same-range-as` failed at both survivors | Unconfirmed `IMPORTED` events are not stable. The audit's exemption for them is gone |
| A replacement site matched against its predecessor's share, which stopped its replicas | Seed 818, 1 of 5,000 | It passes over such postings |
| A FIX gateway with a fast clock omitted fills for up to two minutes after a first logon | Code | The clock filters only a replay from the beginning |
| A mass cancel missed the postings of a process with a faster clock | Code. The first fix made two slower processes draw the same id | Ids follow the account's reports with an offset |
| A repeated command printed a rejection although its first copy may have run; the directory of new secrets was not synced | Code | `OUTCOME_UNKNOWN`; it is synced |
| The loss of a site could split a match of over 1 MB | A stated limit | Such an order expires |

Three of these came from rereading a caveat or a one-line promise. The mass cancel had no rule in three audits, although every run sent some.
The review of the structure found class names with several meanings, verb-only method names, and methods that only tests called.
The memory holder, the SNTP client and the TLS key limit were read again without a finding, but not against their specifications.

### Smaller decisions, and their cost

| Change | Reason | Measured alone |
|---|---|---|
| A leader logs the confirmed index from its peers' heartbeats | No event acknowledges an idle venue's last `IMPORTED` events, and the next leader must not show a shorter stable history | No. It also adds commands under load |
| A silent connection inside a site closes after 2.5 s instead of 5 | A gateway has no other path to a leader, so its cancels wait for the reconnection | No |
| A shard keeps its highest mass cancel id | Otherwise each imported posting of a dealer who also trades locally can cost two searches of up to about 64 entries | No; it follows from the code |
| A replica publishes its status when its leader changes | A planned handover left the old leader unready for up to 250 ms | In virtual time, all nodes are ready 2 ms after the handover |

Together, the changes through d847ab6 showed no cost at 150,000 orders/s that the noise would not hide. Fill p99 was 8.7, 14.1, 12.3 and 404 ms,
against 13.9, 12.7, 24 and 48 for 0.3.0, alternately.

### Wrong guesses

- The recovery of a site does not delay cancels: `audit/faults/site-restart.csv` repeats that schedule on one host, with 1.4 s at most.
- The priority check raised three false alarms. It knew neither cancels that precede their posting, nor cancels that overtake a backlog. And it
  named a posting by its request id alone, which the FIX gateway and the recorder can both draw. That the last caused the five violations on
  VMs is an inference, because that history was not kept. A unit test reproduces the alarm.
- One of a stalled account's two sessions traded before the other had subscribed, and two fills were missed. A sleep of 500 ms in the recorder
  hid a fault of the library: `connect` completed at the logon, one round trip to the leaders before the streams start. On three idle nodes of
  0.4.0, a session missed 50 of 50 fills that were ordered before it connected, as it should, but also 2 of 500 that were ordered after
  `connect` had completed. A read could precede the stream's start in the same way. Now `connect` waits for the streams, the gateway holds a
  session's reads until then, and the recorder waits for `getStreamStart()`. The same experiment then missed 0 of 500. Starting at the gateway's own cursor would need no round trip, but that
  cursor is up to 500 ms old, and as old as the outage at a gateway that is cut off.

### Changed tests

None is weaker. `FixGatewayTest` and `VenueSessionTest` shorten their nodes' warm-up, and `FakeSite` gives its reports an instrument.

### Runs

The VM schedule was rebuilt from the logs of the run that had failed, with the same machines, settings and seed, and a cut between two nodes of
one site was added. Peak runs asked for 150,000 requests/s. "The fix" is the one that keeps a mass cancel until it is acknowledged.

| Commit | Test bed | Seed and faults | Requests/s sent | Result |
|---|---|---|---|---|
| aa74d69 | VMs | 2: power loss of a node and a site, a clock 2 s fast, a full disk, two partitions | 136,000 | **Failed:** 5 alarms of the priority check |
| aa74d69 | Simulator | 7,000 seeds | | **Failed:** seed 818 |
| d847ab6 | VMs | 2, as above | 134,000 | **Failed:** 7 fills after a mass cancel |
| d847ab6 | One host | 3; 4, with site b lost. Both with 960 accounts | 95,000; 96,000 | Passed |
| d847ab6 | One host | 84, with stalls | 162,000 | **Failed:** the two missed fills |
| d847ab6 | One host | 85, `long-partition.csv` | 42,000 | **Failed:** 137 violations of the mass cancel rule |
| d847ab6 | One host | 82, an upgrade from 0.3.0 | 10,000 | **Failed:** 2 orders rested after their mass cancel. Their site still had a node of 0.3.0, and so its rules |
| d847ab6 | One host | 72, groups of five with a replaced site, stalls and exports; 83, placement; 81, an export at a lost site; 73, retention | 3,000 to 5,000 | Passed |
| d847ab6 | Simulator | 15,000 seeds | | Passed; 14 of 14 planted bugs caught, each within 206 seeds |
| With the fix | One host | 85; 84, with the corrected recorder | 42,000; peak | Passed |
| With the fix | Simulator | 10,000 seeds | | Passed |

Before these, four of ten runs on one host failed, with the faults and false alarms above.

| Checks on d847ab6 | VMs | One host, seed 4 |
|---|---|---|
| 1: posting states within their quantity | 4,634,219 | 3,376,106 |
| 2: reports in the final history; confirmed fill reports of the lost site kept | 19,506,577; none | 11,554,019; 3,097,383 |
| 3: events identical at every live site | 13,213,100 | 6,962,168 |
| 4: cancels, none refused; the longest delay, of 5 s allowed | 301,266; 2.5 s | 153,407; 1.1 s |
| 4: starts and fills checked against mass cancels; violations | 2,766,580; **7** | 631,603; 0 |
| 5: events within the clock bound | 10,744,316 | 5,197,970 |
| Fills in price-time priority; checks of drop copies | 4,068,692; 92,720 | 2,955,228; 16,528 |

### The final commit

A fifth reviewer ran each of these once on b0ee8f4, with the same recorder, checker and options. The servers' VMs had five cores instead of six.

| Test bed | Seed and faults | Requests/s sent | Longest cancel delay | Result |
|---|---|---|---|---|
| VMs | 2, as above | 146,000 | 4.0 s | Passed |
| One host | 4, with site b lost after the load had ended | 99,000 | 0.5 s | Passed |
| One host | 84, with stalls | 162,000 | 1.8 s | Passed |
| One host | 85, `long-partition.csv` | 42,000 | 44 ms | Passed |
| One host | 72, groups of five, with site c lost under load and replaced | 4,400 | 1.4 s | Passed |
| One host | 81, an export at a lost site | 3,300 | 0 | Passed |
| Simulator | Seeds 1 to 4,000 | | | Passed |

| Checks on b0ee8f4, with no violation | VMs | One host, seed 4 |
|---|---|---|
| 1: posting states within their quantity | 5,473,948 | 3,414,513 |
| 2: reports in the final history; confirmed fill reports of the lost site kept | 22,191,876; none | 11,783,868; 3,114,327 |
| 3: events identical at every live site | 14,497,887 | 7,102,103 |
| 4: cancels, none refused | 334,686 | 156,572 |
| 4: starts and fills checked against mass cancels | 3,190,212 | 631,673 |
| 5: events within the clock bound | 11,835,154 | 5,341,654 |
| Fills in price-time priority; checks of drop copies | 4,819,030; 103,546 | 3,002,881; 15,702 |

### Open

- A standby that hung before its logon held a cancel for 10 s against `FakeSite`, and 229 cancels were up to 4.0 s late on VMs, at a site that was
  recovering from a power loss. [client-failover.md](../decisions/client-failover.md#cancels-4-s-late-at-a-recovering-site) has the later fixes. The cause of the second is inferred.
- **With random faults, `--lose-site` can come too late.** In seed 4 the loss followed the recovery of three restarted nodes, and so began 17 s after
  the load had ended. The run on d847ab6 was alike. An author, not the reviewer, then ran the unchanged audit with one pause as its `--faults`
  schedule and 96 accounts. Site b was erased 14 s into 45 s at 137,000 requests/s, and the run passed, with 811,800 checks of confirmed fills and 7,652 of cut-offs.
- Not repeated on b0ee8f4: seeds 3, 73 (retention), 83 (placement) and 82 (the upgrade, which failed on d847ab6), and the planted bugs.
- Not audited: JSONL exports and `--through`, an operator's drop copy, `node attest`, NTP servers, the upgrade of a FIX gateway, clients of 0.3.0,
  and priority among waiting orders or over the postings that the check exempts.
- Seed 60's failure on 0.1.0 stays unexplained.

## The audit of 0.5.0

A sixth reviewer listed the meaning of every reason and final report ([docs/concepts/guarantees.md](../../docs/internals/audit.md#reasons-and-final-reports)). Seven
rules were added for those that nothing checked: `SOLD_OUT`, `NO_LOCAL_QUOTA`, the other refusals, the fields of an order's reports, cut-offs,
sold-out postings and the acceptance of a mass cancel. An early pass ran about 60,000 simulator seeds on four commits, and 31 audits on virtual machines.

| Fault | Evidence | Fix |
|---|---|---|
| A replacement site's first event could be a target check. A later replacement imported it as the predecessor's last, and reported a cut-off that was one too high | 1 of 20,400 seeds; 4 of 64 shards began so in a real run | The first event is `IMPORTED` |
| A site filled a posting after accepting its mass cancel, if it then logged the repeat of an older one | 7 of 40,000 seeds | Each recent mass cancel keeps its own limit |
| A withdrawal that a joining site had deferred ran as a mass cancel of its instrument | 3 of 20,400 seeds | It counts as a repeat |
| A sold-out posting could be increased, because its close waited for the work budget. A FIX dealer got fills after `Filled` | Most runs with `fix` | The amend closes it first |
| At the peak, the hot shard cancelled 40 postings/s after a mass cancel or disconnection, while the other sites kept filling the latter's | `CANCEL_PENDING` 2.2 s late before any fault, and 11 s later on | Sweeps have their own part of each entry |
| An idle cluster refused an order that it could fill; a resting order stopped asking for quota; a withdrawn posting hid its price level from price protection | 1 seed in 300; 1 seed; 1 seed | See [price-protection.md](../decisions/price-protection.md) |
| A shard elected no leader after a replica's uncommitted removal was lost with another's disk | 1 seed | The replica restarts its survey |
| An event subscription stored a token beyond a retired site's cut-off, which no site then accepted | 2 seeds | The page's own frontier limits the token |
| A node stopped when a history read followed the removal of its replica | 1 seed | The read is refused |
| Mass cancels ended as `OUTCOME_UNKNOWN` when their session closed, a minute after they were sent | 8 of 919, in one run | The repeat of an accepted one ends silently. That these were such repeats is inferred, and the fix would also hide one that is never answered |
| A gateway held a closed session's cancels for good if its stream had not started, and so refused all orders of an idle shard | Seed 1452 of 20,000, in the final pass | They run at the next expiry scan |

### False alarms, and the checker's changes

Each was traced in the exported history, or in the FIX messages, before the checker changed. The reviewer made these changes, and [another checked them](#a-second-review-of-those-changes).

| Alarm | Cause | Change |
|---|---|---|
| Up to 888,360 fills out of priority | A mass cancel or disconnection now stops a posting before any event names it | The [tolerance](../../docs/internals/audit.md#tolerances) covers both. In return, a posting that was passed over may never fill there again |
| 32 fills after a mass cancel | The site had logged a late copy, and rightly spared a posting that followed the original | A mass cancel dates from its first copy |
| A cancel said that its target never ran | A FIX order of another account had the same request id | Only the recorder's accounts count |
| FIX orders without an answer | A cancel or replace overtook the order, and the answer carries its ClOrdID | That answer counts |
| A status lacked a report during an upgrade | 0.4.0 reports the same event as `UNKNOWN_TARGET` instead of `OUTCOME_UNKNOWN` | Both count as one |
| 3 fills beyond their price protection during an upgrade | It starts with rules version 4 | The rule starts 3 s after the upgrade |
| 400 fills of a posting that had been passed over | A retirement revokes the cancels that overtook their log | The new demand ends at a retirement |
| 20 oversells by void fills | The lost home had executed a forwarded increase, whose report nobody received. Its restarted nodes showed `AMENDED` just before those fills. Only the one printed posting was traced | Void fills may use such an increase. No run has used this change |

The recorder of 0.4.0, which the upgrade run uses, was given equivalents of the first, fourth and fifth changes.

### A second review of those changes

This reviewer wrote none of them. Each tightening has a test with a corrupted record.

| Change | Verdict |
|---|---|
| 1. Passing over a posting after a mass cancel or disconnection | **Too loose.** It excused any posting within 1 s after a mass cancel, even one whose site had already applied it. Now only one that it can cover; a disconnection has its own event |
| 2. A mass cancel dates from its first copy | Sound. But the same check exempted a repeat after eight others of its scope, which hid a fault. That is removed, in the simulator too |
| 3. Only the recorder's accounts count | Sound: their ids are unique, and only their answers are checked there |
| 4. A cancel's answer counts for its FIX order | Sound: it needs `Canceled` or `Replaced` with that OrigClOrdID and one OrderID, and the order must still end |
| 5. `UNKNOWN_TARGET` without a total | **Too loose.** It applied to runs without an upgrade. Now only to events before an upgrade's end |
| 6. Price protection starts 3 s after an upgrade | Sound: the time is fixed, so a cluster that kept the old rules would fail |
| 7. A retirement excuses a later fill | **Wrong.** The alarm was true: a site filled a posting that it had stopped for a cancel. The site now logs that cancel, and the excuse is gone |
| 8. Void fills may use a forwarded increase | **Too loose.** It allowed the amend's whole total, also for a rejected amend or a new price. Now only the total less the lowest one requested, unless the home's answer survived |

| Weakened test | Now |
|---|---|
| `ReplicationScenarioTest` | Two of three handovers must reach every node in 2 ms, and the third in 5 ms, because one simulated message can take 4.5 ms. The election has a new bound of 60 ms |
| `AccessControlTest` | Mutates every kind of message again, with six seeds that include the former two, and demands a heartbeat afterwards |
| The audit's upgrade | Cuts links again, which it had stopped when it changed to whole sites |

### Changed fault tests and checkers

| Change | As strict? |
|---|---|
| 4ac14bc: the priority rule lets a site pass over a posting 1 s before another site's cancel | **It was weaker:** it also excused passing over a posting that the site then filled. That is now a violation. The second stays, and the manual states it |
| `WithdrawalChecker` spares what is stamped over 1 s after a mass cancel | Yes, against the documented rule, which the first version had not applied. The limit is a real gap: such a posting survives even if the mass cancel commits later |
| `LotSizeChecker` stopped at the first fence | **It was much weaker.** It now exempts only what a reclaimed reserve can reach. The odd lots themselves remain, as a stated limit |
| `RandomVenueTest` need not reach `FRONTIER_MARKER` or `MASS_CANCEL_ACCEPTED` | Yes. Only a node requests the first, which `StableHistoryScenarioTest` covers, and `Rules3MassCancelTest` covers the second |
| `RequestChecker` lost its mass cancel rule; `SessionChecker` ignores a posting's fills when its repeat is refused | Yes. `WithdrawalChecker` demands more, and such a fill answers no copy of the request |
| `NodeLifecycleTest` cuts a node's power instead of killing it; `SiteLossTest` turns price protection off; a FIX test's superseding amend has a nearby id; a second FIX Logon is refused | Yes. Each follows a documented change of behaviour |
| `ReplicationScenarioTest` waits for a handover instead of 2 ms | Yes for readiness, which it still demands at once. It no longer bounds the handover's time |
| `AccessControlTest` mutates only feed messages, for seven seeds instead of two | **Narrower:** the other messages between a gateway and a leader are no longer mutated there |
| Tests of 0.1.0's event batches and report filter, of spinning loops and of the QuickFIX/J session were deleted | Their code is gone. The new session layer has tests for garbled input, gaps and silence |

### Assumptions

Only io_uring was compared with a document, the kernel's header. For the rest, the reviewer relied on knowledge of FIX 4.4 and Linux.

| Assumption | Result |
|---|---|
| The offsets and constants of io_uring, and the meaning of `IORING_SETUP_COOP_TASKRUN` | They match `linux/io_uring.h`. The virtual machines' power loss keeps direct writes, so it does not test that path's flush |
| FIX logon, gaps, resends, sequence resets, rejects and logout | No deviation found |
| A second thread's sends keep a connection's order, and its descriptor stays open for them | Holds |
| `/proc/softirqs` has one column per possible CPU; timer slack is per thread | Holds |
| Background threads could run under `SCHED_IDLE` | Advised against: such a thread must run to notice that its work is overdue. They keep their nice value |
| A witness knows all that its replica acknowledged; rules version 4 begins only after every live node reports it; the memory limits admit every cancel that stops something | No counterexample found by reading |

### The final pass

On 166151da, seed 1452 failed, and so did both upgrades, with false alarms of the kinds above.
The ten-minute cut and the six other audits on one machine passed. Everything but the planted bugs and the peak without io_uring was then repeated
with the fix of 6fe7f934. **No run at the peak passed,** and neither did the repeated cut or the repeated run with groups of five.

| Run at the peak | Requests/s sent | Longest cancel delay | Violations of priority, local share and `SOLD_OUT` | Traced to |
|---|---|---|---|---|
| 166151da | 131,000 | 1.3 s | 400; 0; 0 | The retirement |
| 166151da, without io_uring | 131,000 | 4.0 s | 11,159; 1,661; 1,013 | Not traced |
| 6fe7f934 | 136,000 | 2.3 s | 6,330; 759; 16, and the 20 oversell alarms | A late cancel-on-disconnect, for three postings |
| 6fe7f934, with the retirement's tolerance | 132,000 | 1.2 s | 10,050; 552; 467 | Not traced |

| Checks in the last of these, with no violation | Count |
|---|---|
| 1: posting states within their quantity; reasons of final cancels; reasons of refusals | 4,818,604; 387,193; 662,769 |
| 2: reports in the final history; confirmed fill reports of the lost site kept | 19,120,400; 3,082,452 |
| 3: events identical at both survivors | 13,178,500 |
| 4: cancels, none refused; fills checked against mass cancels | 302,181; 1,513,985 |
| 5: events within the clock bound | 10,440,544 |

Each retirement was ordered under load, but only the first completed before the load ended. Not audited: the peak on one host, a ten-minute cut at
the peak, full disks, NTP servers, witness recovery on real processes, the upgrade of a FIX gateway, and FIX market data.

## The pass on 98aa686

A reviewer who wrote none of the changes after 272da2e read them, and ran the pass in [the final checks](final-checks.md#all-runs).
Nobody else has checked that reviewer's two fixes.

| Changed test or checker | Verdict |
|---|---|
| `WithdrawalChecker` honours a repeat's age | Sound: the age spares only what started after the client saw the acceptance |
| `MassCancelCheck` does too | **Too loose.** It trusted the event's age, so an overstated one excused itself. The age is now checked against the first copy, and the manual states the tolerance |
| `bench` counts a final cancel of a forgotten target as answered | Sound: that report is documented as final |
| `ReplicationScenarioTest`, `LotSizeChecker` | Stricter |
| `PlacementTest` allows replicas two hours instead of 200 s | Looser, as balancing by long-term load requires. Another case bounds a saturated node's relief at 60 s |
| The Raft harness applies entries itself | Sound. Polling again after an application reproduces the four `WitnessTest` failures, and delaying the harness's connection resets by 5 ms removes them. A reset there can overtake the peer's last message, which then clears its crash mark and delays the registration |

| Finding | Evidence | State |
|---|---|---|
| A replacement site traded before its shards had applied the reference data, and so split and parked odd lots | 2 of 2,000 seeds on cf8e81b | It waits for that data. Delaying only its imports made nodes ready while still joining, so its heartbeats wait too |
| A session received nothing for 20 s after a draining node logged it out, for the second time in 0.6 s | Seed 109,917. All three sites logged the final cancel that it awaited | **Open.** It kept opening connections, and each failed before its logon. Why is not known |
| A mass cancel with a fixed id is accepted, and ends nothing after the first time | Code. The manual of 0.4.0 demands rising ids, but a large fixed one covered everything | The changelog and the guarantees warn of it |
| A node's readiness does not depend on the end of its site's join | Code | Open. Orders get `UNAVAILABLE` meanwhile |

Reading found no fault in the native tables, logged early cancels, `ACCOUNT_WITHDRAWN`, `ElectionGate` or `ApplyScheduler`.

| Checks at the peak with io_uring, with no violation | Count |
|---|---|
| 1: posting states within their quantity; requests run at most once | 4,595,180; 10,773,814 |
| 2: reports in the final history; confirmed fill reports of the lost site kept | 19,397,658; 2,640,231 |
| 3: events identical at both survivors; reports in order | 13,419,956; 19,539,826 |
| 4: cancels, none refused; checks against mass cancels | 311,113; 4,534,658 |
| 5: events within the clock bound | 10,784,531 |

The longest cancel delay was 1.5 s, and 4.3 s without io_uring, of 5 s allowed.

The cut on nine machines lasted 16 minutes instead of ten, so the checker read sites that were still partitioned, and eleven rules failed. Those
include 33 `NO_OVERSELL` alarms. The two that we read lack the posting's `POSTED` report. After the heal, `status` showed no problem.

A first upgrade passed, but its load of 90 s ended before the last site restarted. The second had 400 s. Both used the current checker
with the client and protocol jars of 0.4.0.

One `bench` run of `open` at 150,000 orders/s for 60 s, on six 8-vCPU nodes per site with 9,400 connections, had no violation and no unanswered request.
The worst generator's fill p50 was 49 ms and its p99 381 ms, with a probe of 11 and 71 ms, 4,105 overload refusals and 38 elections. That is far worse than
[on 41975ccf](../measurements/scale-out.md), whose probe was three times as fast. The audits ran beside it on other machines, and the cause was not isolated.

Not audited on this commit: the peak on one host, a ten-minute cut above 5,000 requests/s, `retention`, `placement`, full disks, NTP servers and the
upgrade of a FIX gateway.
