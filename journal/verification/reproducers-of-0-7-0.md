# The reproducers of earlier bugs, on 0.7.0

Independent testers (models) wrote a script for each bug that they found in releases up to 0.6.0. The scripts run real processes from a package,
and are not part of this repository. A model ran all 150, and one more variant of one, on a busy host, mostly five at a time.

| Subject | Scripts | 57511b61 | 4afa8774 | 5ea36583 |
|---|---|---|---|---|
| 0.5.0: oversell, lost data and double trades | 30 | 30 | 30 | 30 |
| 0.5.0: wrong trades, cancels and answers | 45 | 45 | 44 | 45 |
| 0.5.0: crashes, hangs and outages | 23 | 23 | 23 | 23 |
| 0.5.0: other broken promises | 9 | 9 | 9 | 9 |
| 0.6.0: lost data, wrong trades and wrong answers | 14 | 14 | 14 | 14 |
| 0.6.0: outages, refusals and misleading tools | 13 | 13 | 12 | 13 |
| Earlier releases: floods, stalls and FIX sessions | 17 | 17 | 17 | 17 |

The columns count passes, with nine scripts adapted as below.

## Failures

- **The alert rules had moved.** On 4afa8774 no alert named a waiting node, because the manual's new layout had moved `docs/alerts.yml`. A user's
  Prometheus would have lost the file too, so it is back.
- **One set-up failed** on 4afa8774: the node whose log pipe was to be blocked led none of three shards. It passed when it ran again. The balancer
  counts the control group too, which would explain it, but that was not confirmed.
- **Overload.** A first attempt ran four scripts on four CPUs, and a cluster was not ready in 90 s. It was stopped, and is not counted.

## Adapted scripts

Each assumed something that this release changed on purpose. Another model reviewed the changes, except the last one to the archive's script.

| Bug | What the script does now |
|---|---|
| A healthy site is retired while another is rolled back | The old disk waits, so it tries the retirement then, and again after a false attestation |
| A rolled-back site fills on idle shards | The same for an order. It attests the current disks when they return |
| The earlier release destroys upgraded data | It stops all sites of 0.4.0, removes `background_apply`, and attests |
| An upgrade forgets evicted ids | It stops all sites of 0.4.0, attests, and awaits rules version 6 |
| A mistaken bootstrap starts new rules early | It upgrades from 0.6.0, attests, and watches for rules version 6 |
| A close on both sides of a partition runs twice | Both commands have one id |
| A deferred mass cancel ends later postings | The heal must end the partition's posting, and no later one. The variant with a wrong clock keeps its expectation |
| A repeated mass cancel ends newer postings | The posting follows a first copy at its site, and repeats have an age |
| An unreadable archive stops a node | It attests after the change of user. A survivor is partitioned, or the replacement would adopt a snapshot and not wait for the archive. It also requires the recovery after a `chown` |

So no script runs 0.4.0 beside this release any more, which is not supported. The two mass-cancel scripts show the
[new rule](../decisions/mass-cancel-on-arrival.md), under which a heal ends more than their authors allowed.

## Other checks

| Check | First run | 5ea36583 |
|---|---|---|
| The audit's upgrade from the real 0.6.0 with its client: 1,000 requests/s for 270 s, with `closes,senders,disconnects` | Passed on 6707a9c3, seed 8101: 7,520,551 checks of 46 rules | Passed, seed 8102: 7,503,376 checks of 45 rules |
| The nine test classes that open stored data | Passed | 129 passed. The two that write fixtures are skipped |
| The package, in a path with a space: `cluster start`, `post`, `order`, export and `audit`; `pip install` into a virtual environment, and the manual's Python sample | Passed on 6707a9c3 | Passed, with `buy_bond.py` |
| The package's relative links and anchors | 1,244, none broken | 1,275, none broken |

Every release from 0.1.0 to 0.6.0 has [a fixture](../../docs/internals/formats.md#fixtures) of nine nodes' directories.

## Three flaky tests

| Test | Cause |
|---|---|
| `VenueSessionTest` | [Two local clusters could pick the same ports](../bugs/commands/local-clusters-pick-one-port.md) |
| `FixGatewayTest.aQuoteThatIsUnansweredAtACrashIsAnsweredAfterTheNextLogon` | The test raced the logon against the quote, and a logon rightly withdraws a quote that has not run. It now waits until the quote is live: 1 of 25 runs failed before, and 0 of 100 after. `RestoredRequestTest` has the other order |
| `CancelDeliveryTest.cancelOnDisconnectRunsForAClientThatKeepsLoggingOnAndFailing` | Probably [a bug of the gateway](../bugs/fix/slow-logon-disables-cancel-on-disconnect.md), which is fixed |
