package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The earliest timestamp at which one site may have stopped filling each cancelled posting. The history does not show that moment
 * in two cases. Another site's cancel can overtake its log, and then takes effect without advancing this site's hybrid clock. And
 * a cancel that no client sent, as after a disconnection, takes effect before its events are logged.
 */
final class CancelTimes {
    private static final long MAX_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Map<PostingId, Long> timestampsByTarget = new HashMap<>();

    CancelTimes(int site, List<HistoryEvent> history) {
        Map<Long, Long> massCancelTimestampsById = new HashMap<>();
        for (HistoryEvent event : history) {
            if (event.type().equals("CANCEL_PENDING") || event.type().equals("CANCELLED")) {
                boolean isExact = event.eventId().origin() == site && event.requestId() != 0;
                long timestamp = Math.min(
                        event.timestamp() - (isExact ? 0 : MAX_LEAD_NANOS),
                        massCancelTimestampsById.getOrDefault(event.requestId(), Long.MAX_VALUE));
                timestampsByTarget.merge(PostingId.ofTarget(event), timestamp, Math::min);
            } else if (event.type().equals("MASS_CANCELLED")) {
                massCancelTimestampsById.putIfAbsent(event.requestId(), event.timestamp());
            }
        }
    }

    boolean mayBeCancelled(PostingId posting, long timestamp) {
        return timestampsByTarget.getOrDefault(posting, Long.MAX_VALUE) < timestamp;
    }
}
