package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.Protocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Checks that a site which has applied a mass cancel starts no request that it covers, and soon fills none. */
final class MassCancelCheck implements SiteReplay.Listener {
    /** A shard works through the targets in steps, and each can trade until its turn. */
    private static final long MAX_FILL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Scope(int accountId, int instrumentId) {}

    private final int site;
    private final Findings findings;

    /** Maps the request id of each mass cancel to the site's timestamp when it applied it. */
    private final Map<Scope, NavigableMap<Long, Long>> timestampsByScope = new HashMap<>();

    private long siteTimestamp;

    MassCancelCheck(int site, Findings findings) {
        this.site = site;
        this.findings = findings;
    }

    @Override
    public void onEvent(HistoryEvent event) {
        if (event.eventId().origin() == site) {
            siteTimestamp = event.timestamp();
            if (event.isFill()) {
                checkRequest(event, event.accountId(), event.requestId(), MAX_FILL_DELAY_NANOS);
                checkRequest(event, event.postingAccountId(), event.postingRequestId(), MAX_FILL_DELAY_NANOS);
            } else if (event.type().equals("POSTED") || event.type().equals("ORDER_RESTING")) {
                checkRequest(event, event.accountId(), event.requestId(), /* maxDelayNanos= */ 0);
            }
        }
        if (event.type().equals("MASS_CANCEL_ACCEPTED")) {
            timestampsByScope
                    .computeIfAbsent(new Scope(event.accountId(), event.book().instrumentId()), _ -> new TreeMap<>())
                    .putIfAbsent(event.requestId(), siteTimestamp);
        }
    }

    private void checkRequest(HistoryEvent event, int accountId, long requestId, long maxDelayNanos) {
        for (int instrumentId : List.of(event.book().instrumentId(), Protocol.ALL_INSTRUMENTS)) {
            NavigableMap<Long, Long> timestampsById = timestampsByScope.get(new Scope(accountId, instrumentId));
            if (timestampsById != null) {
                Map.Entry<Long, Long> massCancel = timestampsById.higherEntry(requestId);
                findings.verifyRule(
                        Rule.MASS_CANCEL_IS_COMPLETE,
                        massCancel == null || event.timestamp() <= massCancel.getValue() + maxDelayNanos,
                        () -> event + " follows the mass cancel with requestId=timestamp " + massCancel);
            }
        }
    }
}
