# Bugs

`.ci/check_docs.py --write` generates this list from the entries' titles.

## cancels

- [An amend changed a posting that a mass cancel had ended](cancels/amend-overtakes-mass-cancel-sweep.md)
- [A site with a backlog cancelled a posting that followed the mass cancel](cancels/backlog-evicts-latest-mass-cancel.md)
- [A posting was cancelled under another account's request id](cancels/cancel-under-another-accounts-id.md)
- [A cancel waited behind recent events on a saturated link](cancels/cancel-waits-on-saturated-link.md)
- [Another process's copy of an old mass cancel ended later postings](cancels/copy-of-another-process-lacks-sender.md)
- [A deferred mass cancel ended postings that were made long afterwards](cancels/deferred-mass-cancel-ends-later-postings.md)
- [A shard that could not stamp queued a withdrawal for every mass cancel](cancels/deferred-withdrawals-repeat.md)
- [A deposed leader kept a cancelled posting from being suspended](cancels/deposed-leader-renews-contact.md)
- [A cancel that overtook its own posting was dropped](cancels/early-cancel-of-posting-in-backlog.md)
- [A lagging site drops a mass cancel that was sent ahead](cancels/early-copy-limit-drops-mass-cancel.md)
- [A mass cancel that had run was reported as `REQUEST_ID_REUSED`](cancels/evicted-id-reported-as-collision.md)
- [An imported copy of an evicted mass cancel ran as a new one](cancels/evicted-mass-cancel-runs-again-on-import.md)
- [Each mass cancel cancelled an evicted request at all sites again](cancels/evicted-target-is-withdrawn-repeatedly.md)
- [A failover at a lagging site lost a cancel that was sent ahead](cancels/failover-drops-early-cancel.md)
- [Finished mass cancels kept their rows, so an empty venue refused postings](cancels/finished-scopes-kept-their-rows.md)
- [A site with a full disk filled an order 8 s after its mass cancel](cancels/full-disk-dropped-early-mass-cancel.md)
- [After clocks were set back, other sites filled a cancelled posting](cancels/future-timestamps-block-cancels.md)
- [A heal ended a dealer's book at the healthy site after nine mass cancels](cancels/heal-ends-book-after-nine-senders.md)
- [A post that waited in a node survived its session's mass cancel](cancels/held-post-survives-mass-cancel.md)
- [A held posting resumed although a mass cancel for all instruments covered it](cancels/held-posting-missed-other-scope.md)
- [A hung node triggered cancel-on-disconnect for connected dealers](cancels/hung-node-and-cancel-on-disconnect.md)
- [Cancels take seconds when a gateway cannot read its sockets](cancels/late-cancels-under-overload.md)
- [A mass cancel was accepted after it had been refused](cancels/mass-cancel-accepted-after-its-refusal.md)
- [A mass cancel spared what was stamped before clocks were set back](cancels/mass-cancel-after-clock-setback.md)
- [A burst of mass cancels ended the sender's next posting](cancels/mass-cancel-burst-ends-next-posting.md)
- [A request of unknown outcome ran after its session's mass cancel](cancels/mass-cancel-misses-refused-request.md)
- [A mass cancel was refused because its own relayed copy arrived first](cancels/mass-cancel-overtaken-by-its-relayed-copy.md)
- [A repeat without an age ended newer postings at a cut-off site](cancels/mass-cancel-repeat-without-age.md)
- [A mass cancel waited behind a backlog while orders at other sites traded](cancels/mass-cancel-waits-behind-backlog.md)
- [A mass cancel that reused an id was accepted and ended nothing](cancels/mass-cancel-with-reused-id.md)
- [One account's mass cancels kept other accounts' postings held](cancels/mass-cancels-block-held-postings.md)
- [A site filled a posting after it had accepted the mass cancel](cancels/merge-overwrites-a-recent-mass-cancel.md)
- [A posting is cancelled under the id of a mass cancel that preceded it](cancels/merged-mass-cancel-reports-wrong-id.md)
- [A cancel outside a leader route was not relayed](cancels/off-route-cancel-was-not-relayed.md)
- [An order that a move abandoned was withdrawn only at the new site](cancels/order-abandoned-by-a-move-was-withdrawn-locally.md)
- [Another mass cancel at the heal ended a held posting](cancels/other-mass-cancel-ends-held-posting.md)
- [An overload with many cancels sustained itself after the load had ended](cancels/overload-sustains-itself.md)
- [Mass cancels during a cut got another dealer's cancels refused](cancels/pending-cancels-refused-other-cancels.md)
- [One dealer's mass cancel during a cut stopped the others from posting](cancels/pending-cancels-refused-other-dealers.md)
- [A retried mass cancel ended a later posting, after 1,024 refusals or one by the engine](cancels/posting-overtook-the-1025th-refusal.md)
- [A suspended posting resumed and filled after its accepted cancel](cancels/posting-resumes-before-deferred-cancel.md)
- [Cancels of live targets were refused](cancels/refused-cancels.md)
- [An order ran after a mass cancel whose withdrawal was refused](cancels/refused-withdrawal-let-its-target-run.md)
- [A relayed cancel was reported as rejected](cancels/relayed-cancel-rejected.md)
- [A repeat runs again at a site that has applied an unlogged mass cancel](cancels/repeat-of-unlogged-mass-cancel.md)
- [An old mass cancel ended an order that its session sent after a move](cancels/repeat-without-sender-supersedes-nothing.md)
- [A cancel's early acceptance was delivered twice](cancels/repeated-cancel-acceptance.md)
- [A cancel that was repeated at another site never became final](cancels/repeated-cancel-never-final.md)
- [A repeated mass cancel ended the session's later postings](cancels/repeated-mass-cancel-names-later-requests.md)
- [A burst of mass cancels used up the rows for withdrawals](cancels/repeated-withdrawals-fill-pending-rows.md)
- [A session's orders overtook its refused mass cancel, whose retry ended them](cancels/requests-overtake-refused-mass-cancel.md)
- [A rescan of pending cancels delays the mass cancels that are sent ahead](cancels/rescan-delays-mass-cancels.md)
- [A resent mass cancel was evicted before its answer](cancels/resent-mass-cancel-is-evicted.md)
- [A resent order survived its session's later mass cancel](cancels/resent-order-survives-mass-cancel.md)
- [A restarted site dropped a mass cancel that was sent ahead](cancels/restarted-site-drops-early-mass-cancel.md)
- [The id of a deferred mass cancel could be reused without a refusal](cancels/reused-id-of-deferred-mass-cancel.md)
- [A reused mass cancel id was never refused in schema versions before 3](cancels/reused-mass-cancel-id-in-old-schema.md)
- [One account's continuous sweep keeps other accounts' postings held](cancels/sweep-blocks-held-postings.md)
- [Cancels of unknown targets take the rows of other accounts' postings](cancels/unknown-cancels-take-posting-rows.md)
- [An unlogged mass cancel is not relayed to the third site](cancels/unlogged-mass-cancel-is-not-relayed.md)
- [A site filled a posting that it imported after an unlogged mass cancel](cancels/unlogged-mass-cancel-missed-imports.md)
- [A mass cancel ended what a lagging site accepted after applying it](cancels/unlogged-mass-cancel-ran-twice.md)
- [A mass cancel that was sent ahead and not logged ended a later posting](cancels/unlogged-mass-cancel.md)
- [A mass cancel missed its session's order while many cancels were pending](cancels/withdrawal-skipped-at-the-row-limit.md)
- [One account's withdrawals took all rows of a node](cancels/withdrawals-bypassed-the-row-limit.md)
- [At a nearly full disk, the 21st mass cancel was refused](cancels/withdrawals-used-the-disk-allowance.md)

## clients

- [A connect that had timed out still logged on](clients/abandoned-connect-logs-on.md)
- [A batch was lost after `get` timed out](clients/batch-lost-after-timeout.md)
- [A book image was older than a report before it](clients/book-older-than-report.md)
- [Cancelled book subscriptions counted against the limit](clients/book-subscription-leak.md)
- [A session was not told of the bust that survived](clients/bust-lost-with-its-site.md)
- [Closing a session silently ended the repeat of a cancel](clients/close-abandons-cancel-repeat.md)
- [close() dropped the requests before it](clients/close-drops-last-requests.md)
- [A session that connected while a shard was down missed its reports](clients/connect-without-a-shard.md)
- [getPendingSites was empty for an early CANCEL_PENDING](clients/early-cancel-has-no-pending-sites.md)
- [A gateway that was cut off from one leader refused its orders](clients/gateway-cut-from-one-leader.md)
- [An interrupt made a Python stream skip a batch for good](clients/interrupt-skips-batch.md)
- [A symbol's lookup or 16,384 pending calls held back a mass cancel](clients/json-session-delays-cancels.md)
- [A late report stream omitted a partitioned site's fill](clients/late-stream-omits-late-import.md)
- [A late stream repeated fills that its site had reported long before](clients/late-stream-repeats-unacknowledged-imports.md)
- [A new instrument's fill ended a Python stream for good](clients/new-instrument-ends-stream.md)
- [A new query waited 30 s at a node of release 0.6.0](clients/new-query-at-an-old-node.md)
- [Padded queries exhausted a node's heap](clients/padded-queries.md)
- [A fork or a service's stop left a Python dealer's postings live](clients/python-fork-and-service-stop.md)
- [A NaN, a JVM log line or a signal handler hung a Python session](clients/python-session-hangs.md)
- [Python reported a filled order as unknown, and a wrong secret as UNAVAILABLE](clients/python-wrong-errors.md)
- [Queries were not retried](clients/query-retries.md)
- [A repeated protocol error caused thousands of logons per second](clients/reconnect-loop-after-protocol-error.md)
- [A used-up report limit held back cancels and queries](clients/report-limit-holds-cancels.md)
- [A resend at another site traded twice](clients/resend-at-another-site.md)
- [A resend of an open request was rejected, or inherited the application's timeout](clients/resend-of-an-open-request.md)
- [A session that resumes at a replacement gets no new report before its missed events are fetched](clients/resumed-session-waits-at-a-replacement.md)
- [The client retried a query that had ended](clients/retry-of-an-ended-query.md)
- [Clients sent their secret to a node whose key was revoked](clients/revoked-key-receives-secrets.md)
- [A session with one address did not outlive a rotation](clients/rotation-with-one-address.md)
- [Sessions stayed on a node that was cut off from its site](clients/session-on-isolated-node.md)
- [A cancel's answer waits for a logon on saturated CPUs](clients/slow-logons-on-saturated-cpus.md)
- [A listener that threw made orders trade twice](clients/throwing-listener.md)
- [A resume token covered a loss that the listener had not been told of](clients/token-covers-unreported-loss.md)
- [A TradeReader lost the batch of a future that had timed out](clients/trade-reader-loses-batch.md)
- [Python reported a resend that it could not send as rejected](clients/unsent-resend-reported-as-rejected.md)
- [After a restore, a stream and a day's follower kept void fills](clients/void-fills-kept-after-restore.md)

## clocks

- [A node that started with a bad clock reported nothing](clocks/bad-clock-at-start.md)
- [Fast NTP servers at one site ran tomorrow's schedule, or stamped future events](clocks/fast-ntp-servers.md)
- [A site that resumes with frozen clocks stamps for a moment](clocks/frozen-clocks.md)
- [One imprecise and one silent NTP server stopped every site](clocks/imprecise-ntp-server.md)
- [An NTP server was identified by its list entry instead of its address](clocks/ntp-addresses-and-denials.md)
- [Clocks within 300 ms stopped a site that had no NTP servers](clocks/required-ntp-servers.md)

## commands

- [Accounts that differed only in letter case](commands/account-names-by-case.md)
- [The error for a file in Windows-1252 did not name the encoding](commands/ansi-file-error-omitted-the-encoding.md)
- [An argument that started with `@` recorded a file's contents](commands/at-sign-argument-read-a-file.md)
- [With `--request-id`, a refusal did not state the price band](commands/band-refusal-omits-rule.md)
- [`mulberry cancel` never ended at a site without a quorum](commands/cancel-command-ignores-wait.md)
- [A trader's text started a formula in an export](commands/client-text-started-a-formula.md)
- [A message about an accounts file quoted a secret](commands/csv-message-quotes-secret.md)
- [An ignored column was loaded, and an unclosed quote hid rows](commands/csv-misreadings.md)
- [`--ignore-column` hid data rows above the header](commands/csv-rows-above-header-with-ignored-column.md)
- [A thousands separator, or a header below data rows, was misread](commands/csv-split-numbers.md)
- [A sorted list of symbols lost the rows above its header](commands/csv-symbols-above-header.md)
- [Damaged identifiers and rounded tick sizes loaded](commands/damaged-identifiers-became-instruments.md)
- [`--date` selected a UTC day at a venue with another time zone](commands/date-ignored-the-schedules-zone.md)
- [A dealer could test which account names exist](commands/dealer-could-test-account-names.md)
- [`explain` exited with 1 in a partition](commands/explain-failed-in-a-partition.md)
- [`mulberry explain` blamed quota for every wait](commands/explain-guesses-cause-of-wait.md)
- [An export lacked events that were archived while it ran](commands/export-overtaken-by-retention.md)
- [A pipe to head, and the audit of a trader's export, raised false alarms](commands/false-alarms-of-pipes-and-audits.md)
- [Three outputs that contradicted another](commands/figures-that-contradicted-each-other.md)
- [A follower continued its file against another history](commands/follower-of-another-history.md)
- [A follower truncated an ordinary export](commands/follower-truncated-export.md)
- [A follower truncated another export, or wrote to an unlinked file](commands/follower-writes-to-another-file.md)
- [A firm's name could put a formula into a trade export](commands/formula-after-semicolon-in-firm.md)
- [The price `1.480` loaded as 1.48](commands/grouped-price-was-divided-by-1000.md)
- [Commands resolved host names once](commands/host-names-resolved-once.md)
- [An interrupted `mulberry probe` left its logs](commands/interrupted-probe-leaves-its-logs.md)
- [`accounts load` set limits on the account `operator`](commands/load-limits-initial-operator.md)
- [Two local clusters could pick the same ports](commands/local-clusters-pick-one-port.md)
- [Numbers, headers, prices and dates in their usual forms were refused](commands/ordinary-input-was-refused.md)
- [Ordinary numbers and times refused a whole file](commands/ordinary-numbers-and-times-were-refused.md)
- [`mulberry cancel` exited with 0 before the cancel was final](commands/pending-cancel-exit-code.md)
- [`N/A` became a permanent firm](commands/placeholder-became-a-firm.md)
- [A change of `price_type` changed the values of an ended day](commands/price-type-rewrote-past-values.md)
- [A quota query scanned its whole shard, and made half of the quota look reclaimed](commands/quota-query-scans-the-whole-shard.md)
- [After a restore, `firms list` showed the whole limit as remaining](commands/remaining-limit-after-restore.md)
- [Two Unicode forms of one name were two firms](commands/unicode-forms-were-two-firms.md)
- [A repeated load saved secrets that did not work](commands/unusable-generated-secrets.md)
- [Commands gave wrong advice about a partitioned site, and a saved file lost a limit](commands/wrong-advice-for-a-partitioned-site.md)

## fix

- [Most of the audit's FIX requests tested nothing](fix/audit-fix-requests-test-nothing.md)
- [A FIX book was older than the session's own report](fix/fix-book-older-than-report.md)
- [A FIX cancel that named a refused replace left its order live](fix/fix-cancel-after-refused-replace.md)
- [A cancel behind an open gap was dropped with its connection](fix/fix-cancel-behind-open-gap.md)
- [FIX cancels that never ran](fix/fix-cancels-that-never-ran.md)
- [A FIX order for a bond future traded the bond](fix/fix-cfi-code-of-derivative.md)
- [The FIX gateway accepted a database that had lost transactions](fix/fix-damaged-database-log.md)
- [The FIX gateway used a damaged row of its database](fix/fix-damaged-database-row.md)
- [The FIX database did not sync through the drive's cache on macOS](fix/fix-database-ignores-fullfsync.md)
- [The documented rule for PossResend dropped confirmations](fix/fix-discard-rule-drops-confirmations.md)
- [The rejection of a duplicate named a live order](fix/fix-duplicate-rejection-names-live-order.md)
- [A FIX session lost the fills after its first logon](fix/fix-first-logon-loses-fills.md)
- [A message behind a gap ran without its lookup](fix/fix-gap-drops-abandoned-lookup.md)
- [A gap fill discarded FIX cancels that had arrived](fix/fix-gap-fill-discards-cancel.md)
- [A gap fill left a FIX client with a wrong book](fix/fix-gap-fill-hides-book.md)
- [A gap fill removed the FIX News that a site is unreachable](fix/fix-gap-fill-hides-site-notice.md)
- [A hung gateway disk disabled cancel-on-disconnect](fix/fix-hung-disk-blocks-cancel-on-disconnect.md)
- [An intact gateway directory of 0.5.0 was refused](fix/fix-intact-old-directory-is-refused.md)
- [A replace, or an order behind a gap, was placed 40 s late](fix/fix-late-orders.md)
- [A symbol lookup blocked the FIX cancels behind it](fix/fix-lookup-blocks-cancel.md)
- [A quote stayed live after its cancel-on-disconnect was lost](fix/fix-lost-cancel-leaves-quote.md)
- [A FIX replace that was lost with its site got no final answer](fix/fix-lost-replace-unanswered.md)
- [One malformed message blocked a session's cancels](fix/fix-malformed-group-blocks-session.md)
- [A FIX mass status showed a cancelled order as open](fix/fix-mass-status-older-than-report.md)
- [A moved FIX gateway dropped an accepted mass cancel](fix/fix-moved-gateway-drops-mass-cancel.md)
- [A moved FIX session read an older book](fix/fix-moved-gateway-reads-older-book.md)
- [A FIX rejection named a rule or a halt that had ended](fix/fix-old-details-give-wrong-reason.md)
- [An old posting was forgotten as soon as it ended](fix/fix-old-posting-forgotten.md)
- [The wait for the site did not count towards the age of a FIX order](fix/fix-order-ages-at-its-site.md)
- [After a restore, a FIX order of a later instrument stayed open](fix/fix-order-of-lost-instrument-stays-open.md)
- [The gateway dropped its own cancel](fix/fix-own-cancel-dropped.md)
- [A trader's pending replace escaped a mass cancel](fix/fix-pending-replace-escapes-mass-cancel.md)
- [FIX queries ignored or misapplied criteria](fix/fix-queries-ignore-criteria.md)
- [The answer to a quote from a partition's first second waits for the heal](fix/fix-quote-answer-waits-for-heal.md)
- [A QuoteCancel was acknowledged while a rejected quote was live](fix/fix-quote-cancel-overtakes-rejected-quote.md)
- [Fills after a FIX quote's answer exceeded its size on a slow link](fix/fix-quote-size-on-slow-link.md)
- [A quote traded after its cancel or its rejected replacement](fix/fix-quote-trades-after-cancel.md)
- [A live quote's answer waited for a partition to heal](fix/fix-quote-waits-for-overtaking-cancel.md)
- [One read error made an intact FIX directory unusable](fix/fix-read-error-counts-as-damage.md)
- [An earlier fill reduced a refreshed quote](fix/fix-refreshed-quote-loses-size.md)
- [Refused logons made QuickFIX C++ skip fills](fix/fix-refused-logon-skips-fills.md)
- [A rejected ClOrdID was forgotten](fix/fix-rejected-clordid-forgotten.md)
- [A rejected quote traded on its other side](fix/fix-rejected-quote-trades.md)
- [A rejected reprice cancelled the next quote](fix/fix-rejected-reprice-cancels-next-quote.md)
- [A rejected FIX quote traded at another site](fix/fix-rejected-reprice-trades-elsewhere.md)
- [A repeated QuoteCancel was acknowledged while the quote was live](fix/fix-repeated-quote-cancel-acknowledged-early.md)
- [A trader's replace was acknowledged, and the order then cancelled](fix/fix-replace-acknowledged-then-cancelled.md)
- [After a move to another site, a replace cancelled its order](fix/fix-replace-after-move-cancels-order.md)
- [A FIX replace got two final answers after the loss of a site](fix/fix-replace-answered-twice.md)
- [A trader's FIX replace escaped another session's mass cancel](fix/fix-replace-escapes-other-mass-cancel.md)
- [A trader's replace was checked against an old halt state](fix/fix-replace-uses-old-halt-state.md)
- [Waiting quotes stalled the FIX gateway, or got no answer](fix/fix-replaced-side-notifies-wrong-quote.md)
- [A replaced FIX order was reported as pending cancel, stayed so, and traded](fix/fix-replacement-stays-pending-cancel.md)
- [The reprice of a rejected quote was called accepted](fix/fix-reprice-of-rejected-quote-accepted.md)
- [A repriced quote's fills had the old Account](fix/fix-repriced-quote-keeps-old-account.md)
- [The PossResend of a mass cancel got no answer](fix/fix-resent-mass-cancel-unanswered.md)
- [A resent FIX order blocked its session](fix/fix-resent-order-blocks-session.md)
- [A resent QuoteCancel with a reused QuoteID was dropped](fix/fix-resent-quote-cancel-is-dropped.md)
- [A resent QuoteCancel ended later quotes](fix/fix-resent-quote-cancel.md)
- [A resent quote with a reused QuoteID was ignored](fix/fix-resent-quote-with-reused-id.md)
- [A reset of FIX sequence numbers discarded reports that the client had not received](fix/fix-reset-discards-unread-reports.md)
- [Three open gaps in the FIX gateway's checks after a restore](fix/fix-restore-check-gaps.md)
- [A FIX gateway on a backup of its directory repeated fills and orders](fix/fix-restored-directory.md)
- [Concurrent security lists exhausted the FIX gateway's heap](fix/fix-security-lists-exhaust-heap.md)
- [A FIX session with short connections was locked out](fix/fix-short-connections-expire.md)
- [A short first connection locked a FIX session out](fix/fix-short-first-logon.md)
- [A FIX order that waited in a socket was placed late](fix/fix-stalled-order-is-placed-late.md)
- [A replace that timed out left its posting live](fix/fix-timed-out-replace-leaves-posting.md)
- [A withdrawn FIX quote kept its time priority](fix/fix-withdrawn-quote-keeps-priority.md)
- [A paused FIX gateway placed its stored orders at any age](fix/paused-fix-gateway-places-order-late.md)
- [A slow FIX reader kept the relay of its mass cancel from being stored](fix/relay-time-waits-for-slow-reader.md)
- [A mass cancel that was accepted through the relay ran again](fix/relayed-mass-cancel-runs-again.md)
- [A restored FIX gateway could place an order that had been rejected](fix/restore-resends-refused-order.md)
- [A slow logon disabled cancel-on-disconnect for a client that kept failing](fix/slow-logon-disables-cancel-on-disconnect.md)
- [A FIX test's crash could discard the replace that it needed to run](fix/stored-replace-test-raced-its-crash.md)

## links

- [After a cut, a link with twice the needed bandwidth never caught up](links/backlog-never-drains-on-a-slow-link.md)
- [A backlog's price omitted the followers' work](links/backlog-price-omits-the-followers.md)
- [After a cut, a backlog stayed on a saturated direct link](links/backlog-stays-on-saturated-link-after-cut.md)
- [The first event after an idle second looked like a backlog](links/idle-log-looks-like-a-backlog.md)
- [One node without cross-site links cut off its site](links/leader-without-cross-site-links.md)
- [Two leaders without a link stayed apart while the third site was down](links/leaders-without-a-link-or-relay.md)
- [A load times out at a node without cross-site links](links/load-times-out-at-node-without-site-links.md)
- [A log stayed on a relay that could not carry it](links/log-stays-on-saturated-relay.md)
- [Orders are refused as overloaded while a cut heals at the peak](links/overload-at-a-heal.md)
- [Placement stalled beside a node without cross-site links](links/placement-targets-node-without-site-links.md)
- [A log stayed on the relay for 5 s after a brief link delay](links/relay-outlasts-link-delay.md)
- [A slow link delays quota transfers over a healthy one](links/slow-link-delays-other-transfers.md)
- [After a cut, one slow link stopped the catch-up over the healthy link too](links/slow-link-throttles-the-healthy-one.md)
- [A spare node that lacks a link to one site replaces no lost node](links/spare-without-site-links-replaces-no-node.md)
- [A busy node sent a sparse backlog too slowly](links/sparse-backlog.md)

## matching

- [An all-or-none order missed its own site's quota](matching/all-or-none-order-missed-local-quota.md)
- [An all-or-none order traded through a quote that was being updated](matching/all-or-none-order-traded-through-updated-quote.md)
- [A shard's backlog dropped allowance messages](matching/backlog-dropped-allowance-messages.md)
- [A blocked posting expired the orders of a limited firm](matching/blocked-posting-expired-limited-order.md)
- [The margins of claims left odd remainders, at which FOK orders expired](matching/claim-margins-left-odd-remainders.md)
- [Claims caused a transfer storm](matching/claims-caused-transfer-storm.md)
- [A duplicated message withdrew a dealer's postings below its limit](matching/duplicated-sum-triggers-quote-protection.md)
- [Emptied shards blocked other dealers](matching/emptied-shards.md)
- [A queued order filled long after its quota wait](matching/fill-after-quota-wait.md)
- [Postings filled after their suspension timeout](matching/fill-after-suspension-timeout.md)
- [A shard scanned its postings without end while a home was being retired](matching/frozen-reserve-rescans-without-end.md)
- [A late order expired with a reason that was not true](matching/late-expiry-reason.md)
- [A reduction that became final made a stale amend run](matching/late-reduction-lowers-amend-id.md)
- [An order lost its priority while it fetched allowance, and one without allowance withheld quota](matching/limited-order-lost-its-priority.md)
- [After a resume, a new order overtook a resting one](matching/new-order-overtakes-after-resume.md)
- [Quote protection counted old fills after an outage or with a bad clock](matching/old-fills-triggered-quote-protection.md)
- [Just after a fence or a retirement, an order missed a better price](matching/order-misses-reclaimed-quota.md)
- [An order was refused for the sake of a queued order with a lower limit](matching/order-refused-behind-lower-limit.md)
- [An order traded through a pending reduction](matching/order-traded-through-reduction.md)
- [An order was refused for another site's order that had already ended](matching/order-yields-to-ended-order.md)
- [Orders overloaded the hot shard during the scan after a fence](matching/orders-overload-a-shard-during-the-scan-after-a-fence.md)
- [Rapid quote updates starved a waiting block](matching/quote-updates-starve-a-block.md)
- [A refused order moved all of a firm's allowance to its site](matching/refused-order-drained-allowance.md)
- [An order's remainder expired without its quota wait](matching/remainder-expired-without-waiting.md)
- [Unfillable remainders turned off whole fills](matching/remainders-disabled-whole-fills.md)
- [A replacement site withheld a firm's whole limit](matching/replacement-withheld-whole-limit.md)
- [A resting order ignored a new posting](matching/resting-order-ignored-new-posting.md)
- [Rival claims livelocked under a minimum fill quantity](matching/rival-claims-livelocked.md)
- [A few small orders made the next block split](matching/small-orders-disable-whole-fills.md)
- [Small orders starved a block](matching/small-orders-starved-a-block.md)
- [An uncontended order got other fills than one central book gives](matching/uncontended-order-differs-from-central-book.md)
- [Orders that could never trade kept quota at their site](matching/untradable-demand.md)
- [Unfillable orders hid an older order from the granter](matching/withholding-behind-unfillable-orders.md)
- [A site gave away the quota that its older order needed](matching/withholding-by-price.md)
- [An order that could not fill withheld quota from a connected site](matching/withholding-for-stranded-quota.md)
- [A younger order took an older one's quota](matching/younger-order-took-claimed-quota.md)

## nodes

- [After an attestation, the node that kept running never had a witness again](nodes/attestation-disables-witness.md)
- [A blocked import froze placement's load estimates](nodes/blocked-import-freezes-load-estimates.md)
- [A log pipe that nobody read stopped a node's control loop](nodes/blocked-log-pipe.md)
- [`node bootstrap` accepted added nodes](nodes/bootstrap-of-added-nodes.md)
- [Ordinary orders exhausted a small heap](nodes/caches-ignored-the-heap.md)
- [The only process of a node exited as superseded](nodes/current-process-exits-as-superseded.md)
- [Two of three nodes were up, but a restart found no witness](nodes/down-voter-is-forgotten.md)
- [A restart adopted an edited `replica_count`](nodes/edited-replica-count.md)
- [An election waited for a drained voter's turn](nodes/election-behind-drained-voter.md)
- [Every node of a site could be drained or removed](nodes/every-node-drained.md)
- [A node with an expired certificate stayed ready](nodes/expired-certificate-stays-ready.md)
- [A follower never catches up while history grows faster than a busy leader serves it](nodes/follower-never-catches-up.md)
- [Former members waited for ever, or formed a second group](nodes/former-members-form-second-group.md)
- [The heap alert could not fire with one core, and the dashboard could hide a group without a leader](nodes/heap-alert-could-not-fire.md)
- [A replacement site changed leaders throughout its import](nodes/history-backlog-moves-leader.md)
- [A leader with a hung disk found no successor](nodes/hung-leader-without-a-successor.md)
- [A node refused a key file with a byte order mark](nodes/key-with-byte-order-mark.md)
- [A killed leader's last message postponed the election](nodes/late-append-postpones-election.md)
- [A line break in a message started a line of the log](nodes/line-break-in-log-message.md)
- [Listing a fifth node makes a site depend on one zone](nodes/listed-node-leaves-four-control-voters.md)
- [A transfer that a shard needs for its majority is throttled](nodes/majority-waits-for-throttled-transfer.md)
- [A move at a replacement deleted the only history of the site](nodes/move-deletes-the-only-history.md)
- [`node add` succeeded with no replicas](nodes/node-add-returns-early.md)
- [Old disks that counted as verified](nodes/old-disks-counted-as-verified.md)
- [Hung disks and expired certificates fired no critical alert](nodes/outage-without-critical-alert.md)
- [A default Debian hosts file kept a site from starting](nodes/own-name-resolves-to-loopback.md)
- [Two recoveries still grow with the age of the venue](nodes/recovery-grows-with-history.md)
- [A refused JVM option made systemd restart a node indefinitely](nodes/refused-jvm-option-restarts-node.md)
- [A replaced host that reached only the other sites took its successor's place there](nodes/replaced-host-displaces-successor-at-other-sites.md)
- [A replaced host that booted again lost accepted fills](nodes/replaced-host-returns.md)
- [A restart puts all leaderships on one node](nodes/restart-concentrates-leaderships.md)
- [A follower's hung disk exhausted its leader's heap](nodes/retained-entries-exhaust-heap.md)
- [A saturated leader that imports a backlog cannot hand over a shard](nodes/saturated-leader-keeps-leaderships.md)
- [A node with a stalled loop stayed ready](nodes/stalled-loop-stays-ready.md)
- [A killed leader's successor was the follower with the largest backlog](nodes/successor-with-apply-backlog.md)
- [No alert named a node that waited at its start](nodes/waiting-node-has-no-alert.md)
- [The warm-up exhausted the direct memory of a node with one core](nodes/warm-up-exhausted-direct-memory.md)
- [A node stayed unready far beyond `max_warm_up_seconds`](nodes/warm-up-ignored-its-limit.md)

## operator-changes

- [A change on both sides of a cut ran again if its end came in a later batch](operator-changes/change-and-end-in-separate-batches.md)
- [The list of changes kept the time of a wrong clock](operator-changes/change-time-of-wrong-clock.md)
- [`mulberry changes` failed for good after a large load of counterparties](operator-changes/changes-exceeded-the-result-limit.md)
- [The checker took a rolled-back site's close for one that the others already had](operator-changes/checker-counted-rolled-back-close.md)
- [A close or disable spared orders from before clocks were set back](operator-changes/close-before-setback-is-noticed.md)
- [A close or disable that is given without reference time can be misdated](operator-changes/close-without-reference-time.md)
- [A firm filled twice its daily limit: after a restore, a first limit, or a new time zone](operator-changes/daily-limit-was-granted-twice.md)
- [Dealers' changes stopped the rotation of a secret, and a resend grew the log](operator-changes/dealer-changes-stalled-definitions.md)
- [A disabled operator kept its rights](operator-changes/disabled-operator.md)
- [Events overtook the operator's changes that preceded them](operator-changes/events-overtake-operator-changes.md)
- [A stalled shard filled after the scheduled close](operator-changes/fill-after-scheduled-close.md)
- [A first daily limit on the day of the upgrade omitted the fills under 0.7.0](operator-changes/first-limit-omitted-fills-before-the-upgrade.md)
- [A halt succeeded without halting](operator-changes/halt-succeeded-without-effect.md)
- [A halt succeeded while a shard kept filling](operator-changes/halt-succeeds-while-shard-trades.md)
- [A halt left no event at a site that could not log events](operator-changes/halt-without-an-event.md)
- [A missed close or disable never ran at a site that had given its own](operator-changes/missed-change-with-equal-number.md)
- [At a heal, a shard traded under a mixture of two control versions](operator-changes/missed-changes-were-applied-one-by-one.md)
- [A disable that ended during a cut cancelled nothing](operator-changes/missed-disable.md)
- [A new leader's book showed a blocked dealer's postings](operator-changes/new-leader-shows-blocked-posting.md)
- [A node that was behind denied that an account exists](operator-changes/node-that-is-behind-denies-a-name.md)
- [One account's commands or drop copies left no room for another's](operator-changes/one-account-took-all-calls.md)
- [An order ran after the scheduled close if its leader had been paused](operator-changes/order-precedes-due-halt.md)
- [A posting from just before a disable filled at the heal](operator-changes/posting-just-before-missed-disable.md)
- [A close on both sides of a cut ran again after a missed resume](operator-changes/repeated-close-after-missed-resume.md)
- [`close --cancel-postings` after a `close` cancelled nothing](operator-changes/repeated-close-keeps-postings.md)
- [A close on both sides of a cut ran again at the heal](operator-changes/repeated-close.md)
- [A restarted shard leader filled after a halt was reported as in force](operator-changes/restarted-leader-fills-after-halt.md)
- [A retired site said that it had saved a halt](operator-changes/retired-site-saves-operator-changes.md)
- [A site skipped a close for which it had not been closed](operator-changes/skipped-close.md)
- [Sites with different time zone data returned an open venue to the pre-open](operator-changes/time-zone-data-returned-to-the-pre-open.md)

## requests

- [A rejected amend was resolved as having run](requests/archived-amend-looks-run.md)
- [The resend of an archived cancel was retried for ever](requests/archived-cancel-answer.md)
- [An archived order looked like one that never ran](requests/archived-request-status.md)
- [Two processes generated the same request id](requests/colliding-request-ids.md)
- [Five gaps in sender tags and resends](requests/gaps-in-sender-tags.md)
- [Legal id sequences locked each other out](requests/id-sequences-locked-out.md)
- [An amend of the quantity alone skipped the price band](requests/increase-skipped-the-price-band.md)
- [An amend that was lost with its site was never answered](requests/lost-amend-is-never-answered.md)
- [One reuse of an id in a million passed as a repeat](requests/other-arguments-pass-as-repeat.md)
- [The resend of a filled order was reported as rejected](requests/rejected-resend.md)
- [The repeat of a filled order was refused after a rule changed](requests/repeat-after-rule-change.md)
- [One account's requests filled the request tables](requests/request-table-flood.md)
- [A resend from a token that is ahead of its site got no outcome](requests/resend-from-later-token.md)
- [The resend of a cancelled or resting order never completed](requests/resend-never-completes.md)
- [A resend completed without its earlier fills](requests/resend-omits-fills.md)
- [A replacement site answered a resent request differently](requests/resend-to-replacement.md)
- [A resent amend never ended if its final report was archived](requests/resent-amend-with-archived-answer.md)
- [A resent cancel got CANCEL_PENDING and no final report](requests/resent-cancel-ignores-its-end.md)
- [A resent cancel never ended if only its final report was archived](requests/resent-cancel-with-archived-end.md)
- [A resolution omitted the fills of a posting's earlier run at another site](requests/resolution-missed-an-earlier-run.md)
- [Long searches starved an account's other sessions](requests/searches-starve-other-sessions.md)
- [`cancelAndResolve` timed out on a long history](requests/slow-resolution.md)
- [A repeat's answer "could not be read"](requests/unread-repeated-answer.md)

## sites

- [A retirement with `--accept-history-loss` never completed beside a new replacement](sites/accepted-history-loss-never-completes.md)
- [`backup` succeeded on a backup that could not be restored](sites/backup-extended-broken-chain.md)
- [A backup at a lagging site dropped control changes that the backup already had](sites/backup-forgets-control-changes.md)
- [Every backup failed once the archive's files had been moved away](sites/backup-needed-moved-archive.md)
- [A restore from the last surviving site lost confirmed fills that the site held](sites/backup-omits-last-sites-fills.md)
- [A retire command that failed still retired a live site](sites/failed-retire-command-retires-a-live-site.md)
- [A file of changes from another backup passed as intact](sites/foreign-changes-file-was-intact.md)
- [An increase that was forwarded to a lost site was sold twice](sites/forwarded-increase-is-sold-twice.md)
- [A heal exhausted the heap if the backlog's orders had long texts](sites/heal-exhausted-heap.md)
- [A healthy site was retired without --force](sites/healthy-site-retired-without-force.md)
- [A site whose storage hung counted as healthy](sites/hung-site-counts-as-healthy.md)
- [Each increment of an idle venue added 1.5 MB](sites/idle-backup-copied-all-changes.md)
- [A rolled-back site filled on its idle shards](sites/idle-shard-of-rolled-back-site.md)
- [A replacement that was still importing counted as a complete history](sites/importing-replacement-counts-as-a-copy.md)
- [A node accepted a join before the retired site's logs were closed](sites/join-before-logs-are-closed.md)
- [Removing a node let a rolled-back site fill again](sites/node-removal-hid-a-rollback.md)
- [A replacement site of the lost venue changed and halted the restored one](sites/old-replacement-changed-restored-venue.md)
- [Opposite retire commands retired different sites in different shards](sites/opposite-retire-commands-split-shards.md)
- [A running node of other groups hid a rollback](sites/partial-restore-hid-a-rollback.md)
- [`verify` and `restore` called a partly copied backup intact](sites/partly-copied-backup-was-intact.md)
- [While a site was retired, a protected order took the worse price](sites/protected-order-spins-after-retirement.md)
- [A successor rejected an increase that the lost home had sold, and `IN_DOUBT` could fall](sites/rejected-increase-was-not-in-doubt.md)
- [A retired site kept filling beside its replacement](sites/replaced-site-returns.md)
- [A new replacement site refused a bust as `UNSUPPORTED_VERSION`](sites/replacement-answers-unsupported-version.md)
- [A replacement site closed the venue as it joined](sites/replacement-closes-venue.md)
- [A replacement inherited its predecessor's drained and removed nodes](sites/replacement-inherits-node-states.md)
- [A replacement's nodes reported ready during its join](sites/replacement-is-ready-during-its-join.md)
- [A firm exceeded its daily value limit after a site's replacement](sites/replacement-settles-predecessors-debt.md)
- [A replacement site gave up archived history that the survivors had](sites/replacement-skipped-hung-archive.md)
- [A replacement traded before it had imported the history](sites/replacement-trades-before-its-import.md)
- [A replacement did not start while the survivors' link was cut](sites/replacement-waits-for-survivors-link.md)
- [A site that restarted while one link was cut took only cancels](sites/restart-during-link-cut.md)
- [A restore overwrote an increment whose manifest had not been copied yet](sites/restore-overwrites-uncopied-increment.md)
- [A retirement was decided although a survivor's disks were full](sites/retirement-beside-a-full-survivor.md)
- [The site with the last complete history could be retired](sites/retirement-of-the-last-history.md)
- [A retirement ran forwarded amends in reverse](sites/retirement-reorders-forwarded-amends.md)
- [A retirement resumed the lost site's suspended postings](sites/retirement-resumes-suspended-postings.md)
- [A site whose disks are restored in turn stays rolled back](sites/rolling-restore-stays-rolled-back.md)
- [A removed node that kept running hid a rollback](sites/running-node-hid-a-rollback.md)
- [Concurrent `restore --archive` commands wrote wrong bytes to a shared archive](sites/shared-archive-got-wrong-files.md)
- [A site that was lost during its own retire command blocked every retirement](sites/site-lost-during-its-retire-command.md)
- [A site that imported nothing gave stale reports without a warning](sites/site-without-imports-gives-stale-reports.md)
- [A follower of the trades kept void trades across a restore](sites/trade-follower-passes-restore.md)
- [A restored site sold its share twice](sites/undetected-site-rollback.md)
- [A site that failed during a large order stopped one survivor from importing the other](sites/unfinished-match-blocks-a-survivor.md)

## storage

- [Each checkpoint of a leader restarted its follower's snapshot download](storage/checkpoint-restarts-snapshot-download.md)
- [A damaged or missing identity file needed an operator](storage/damaged-identity-files.md)
- [Retention archived damaged segments](storage/damaged-segment-archived.md)
- [A node whose log was deleted stayed ready](storage/deleted-log-files.md)
- [A removed replica's expired segments were overlooked](storage/expired-segments-of-removed-replica.md)
- [Each retry after a failed archive sync added a copy](storage/failed-archive-sync.md)
- [A full or unreadable archive ended a node](storage/failed-archive-volume.md)
- [The fetch skipped events that another node or site had](storage/fetch-skips-events-that-exist.md)
- [Another history's archive files broke a replacement](storage/foreign-files-in-the-archive.md)
- [A second start forgot that the log was damaged](storage/forgotten-log-damage.md)
- [A hung archive stopped orders and cancels](storage/hung-archive-volume.md)
- [A node with a hung disk stayed ready](storage/hung-disk-readiness.md)
- [Imports used up the disk space for cancels](storage/imports-exhaust-disk-reserve.md)
- [An archive on another volume showed incomplete files](storage/incomplete-archive-file.md)
- [The last events before an idle period were archived late](storage/last-events-before-idle-time-age-late.md)
- [Old batches replaced newer ones once a read error had ended](storage/log-readable-again.md)
- [A missing history file passed for retention](storage/missing-oldest-history-file.md)
- [Replica moves filled every disk of a site](storage/moves-fill-every-disk.md)
- [A file that the quarantine could not take stopped every start](storage/quarantine-copy-blocks-start.md)
- [A transient read error on most replicas destroyed their snapshots](storage/read-error-on-most-snapshots.md)
- [A transient read error destroyed a shard's only replica](storage/read-error-without-peers.md)
- [A read-only archive kept a node from starting](storage/read-only-archive-prevents-start.md)
- [Nodes report ready although no replica of a shard can read its snapshot](storage/ready-without-snapshots.md)
- [A node never archived again after its archive was moved away](storage/removed-archive-directory.md)
- [Events that every node had reopened could not return](storage/reopened-events-cannot-return.md)
- [Log replay exhausted a small heap](storage/replay-exhausts-heap.md)
- [A restart deleted the history that a replacement had fetched](storage/restart-deletes-fetched-history.md)
- [The events of a long cut were archived as soon as they became stable](storage/retention-after-long-cut.md)
- [A retention period did not free a full disk](storage/retention-at-full-disk.md)
- [A retired site, or a lost range, held back retention until the disks filled](storage/retired-site-holds-back-retention.md)
- [Damage in different history blocks stopped a shard](storage/scattered-history-damage.md)
- [A second start forgot that the log was lost](storage/second-start-replays-released-segments.md)
- [A shared archive lost the intact copies of a segment](storage/shared-archive-overwrite.md)
- [A power loss before the first snapshot left history damaged for good](storage/torn-history-before-first-snapshot.md)
- [One EAGAIN from io_uring stopped a node](storage/transient-io-uring-error-stops-node.md)
- [One unreadable sector of history stopped a node at every start](storage/unreadable-history-sector.md)
- [One unreadable sector of a snapshot or the log stopped a node at every start](storage/unreadable-snapshot-or-log-sector.md)
- [A node that was down for long archived unverified segments](storage/unverified-archive-after-outage.md)

## upgrades

- [One mistaken bootstrap started the new rules during an upgrade](upgrades/bootstrap-starts-new-rules.md)
- [An earlier release damaged upgraded data](upgrades/earlier-release-on-upgraded-data.md)
- [An upgrade from 0.4.0 forgot evicted ids](upgrades/forgotten-id-floor.md)
- [`init` failed after the documented removal of a key](upgrades/init-rejects-its-earlier-copy.md)
- [A lost node kept an upgraded site unready](upgrades/lost-node-after-upgrade.md)
- [A new site started under the previous release's rules](upgrades/new-site-starts-under-old-rules.md)
- [A replacement could import the history under rules version 3](upgrades/replacement-imports-under-old-rules.md)
- [Retiring the last 0.5.0 site still sold an increase twice](upgrades/retirement-during-upgrade-uses-old-rules.md)
- [A restore went undetected while the other sites ran 0.5.0](upgrades/rollback-beside-older-release.md)
- [An upgraded site imported nothing from sites on 0.5.0](upgrades/upgraded-site-imports-nothing.md)
