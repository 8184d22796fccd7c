package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Tells from the history, as one site applied it, whether both peers have lately acknowledged that site's events
 * promptly.
 */
final class LinkHealth implements SiteReplay.Listener {
    static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int site;
    private final NavigableMap<Long, Long> wallNanosByIndex = new TreeMap<>();
    private final long[] acknowledgedIndexes = new long[Protocol.MAX_SITE_COUNT];
    private final long[] lastHeardNanos = new long[Protocol.MAX_SITE_COUNT];
    private long nowNanos;
    private long lastFaultNanos;

    LinkHealth(int site) {
        this.site = site;
    }

    @Override
    public void onEvent(HistoryEvent event) {
        int origin = event.eventId().origin();
        boolean isAcknowledgement = event.type().equals("IMPORTED");
        if (origin != site) {
            lastHeardNanos[origin] = nowNanos;
            acknowledgedIndexes[origin] =
                    isAcknowledgement ? event.book().getImportedIndex(site) : acknowledgedIndexes[origin];
            return;
        }
        nowNanos = event.wallNanos();
        if (!isAcknowledgement) {
            wallNanosByIndex.put(LogPosition.getIndex(event.eventId().position()), nowNanos);
        }
        int firstPeer = (site + 1) % Protocol.MAX_SITE_COUNT;
        int secondPeer = (site + 2) % Protocol.MAX_SITE_COUNT;
        wallNanosByIndex
                .headMap(Math.min(acknowledgedIndexes[firstPeer], acknowledgedIndexes[secondPeer]), true)
                .clear();
        Map.Entry<Long, Long> oldest = wallNanosByIndex.firstEntry();
        if (nowNanos - Math.min(lastHeardNanos[firstPeer], lastHeardNanos[secondPeer]) > MAX_SILENCE_NANOS
                || (oldest != null && nowNanos - oldest.getValue() > MAX_ROUND_TRIP_NANOS)) {
            recordFault();
        }
    }

    void recordFault() {
        lastFaultNanos = nowNanos;
    }

    boolean isHealthy() {
        return nowNanos - lastFaultNanos > RECOVERY_NANOS;
    }
}
