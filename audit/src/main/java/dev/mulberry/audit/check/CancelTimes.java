package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.Protocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The earliest timestamp at which one site may have stopped filling each posting. The history does not show that moment in three cases:
 *
 * <ul>
 *   <li>Another site's cancel can overtake its log, and then takes effect without advancing this site's hybrid clock.
 *   <li>A mass cancel can cover a posting that is stamped after it, and another cancel or a fill can end that posting first.
 *   <li>A mass cancel that no client sent, as after a disconnection, takes effect before its first event.
 * </ul>
 */
final class CancelTimes {
    private static final long MAX_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Scope(int accountId, int instrumentId) {}

    private final Map<PostingId, Long> timestampsByPosting = new HashMap<>();
    private final Map<Scope, NavigableSet<Long>> massCancelTimestampsByScope = new HashMap<>();

    CancelTimes(int site, List<HistoryEvent> history) {
        for (HistoryEvent event : history) {
            if (event.type().equals("CANCEL_PENDING") || event.type().equals("CANCELLED")) {
                recordCancel(event, event.eventId().origin() == site);
            } else if (event.type().equals("MASS_CANCELLED")) {
                getMassCancelTimestamps(event.accountId(), event.book().instrumentId())
                        .add(event.timestamp());
            }
        }
        for (HistoryEvent event : history) {
            if (event.type().equals("POSTED")) {
                applyFirstMassCancel(event, event.book().instrumentId());
                applyFirstMassCancel(event, Protocol.ALL_INSTRUMENTS);
            }
        }
    }

    boolean mayBeCancelled(PostingId posting, long timestamp) {
        return timestampsByPosting.getOrDefault(posting, Long.MAX_VALUE) < timestamp;
    }

    private void recordCancel(HistoryEvent cancel, boolean isLocal) {
        timestampsByPosting.merge(
                PostingId.ofTarget(cancel), cancel.timestamp() - (isLocal ? 0 : MAX_LEAD_NANOS), Math::min);
        if (isLocal && cancel.requestId() == 0) {
            getMassCancelTimestamps(cancel.accountId(), Protocol.ALL_INSTRUMENTS)
                    .add(cancel.timestamp() - MAX_LEAD_NANOS);
        }
    }

    private void applyFirstMassCancel(HistoryEvent posted, int scopeInstrumentId) {
        Long timestamp = getMassCancelTimestamps(posted.accountId(), scopeInstrumentId)
                .ceiling(posted.timestamp() - MAX_LEAD_NANOS);
        if (timestamp != null) {
            timestampsByPosting.merge(PostingId.ofRequest(posted), timestamp, Math::min);
        }
    }

    private NavigableSet<Long> getMassCancelTimestamps(int accountId, int instrumentId) {
        return massCancelTimestampsByScope.computeIfAbsent(new Scope(accountId, instrumentId), _ -> new TreeSet<>());
    }
}
