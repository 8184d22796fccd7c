package dev.mulberry.node.replica;

import java.util.concurrent.TimeUnit;

/**
 * The window and the retransmission timeout of one download, in pages of history or chunks of a snapshot.
 *
 * <p>The window starts at one page, grows by one with each stored page, and returns to one after a timeout. Each
 * repeated request thus adds one page to the link's queue, which a fixed timeout below a page's transmission time would
 * still grow without bound. So the timeout doubles while nothing arrives, and is at least twice the last page's delay.
 * See journal/decisions/history-fetch.md.
 */
final class CongestionControl {
    /**
     * These are 6 MiB, and a connection drops what exceeds 8 MiB of unsent bytes. At a round trip of 70 ms they allow
     * 90 MB/s.
     */
    static final int MAX_CONNECTION_PAGE_COUNT = 48;

    /** The limits for a source. The round trip to another site, of about 70 ms, needs the larger window. */
    enum Link {
        LOCAL(8, TimeUnit.MILLISECONDS.toNanos(250)),
        CROSS_SITE(MAX_CONNECTION_PAGE_COUNT, TimeUnit.SECONDS.toNanos(1));

        final int maxWindowPageCount;
        final long minTimeoutNanos;

        Link(int maxWindowPageCount, long minTimeoutNanos) {
            this.maxWindowPageCount = maxWindowPageCount;
            this.minTimeoutNanos = minTimeoutNanos;
        }
    }

    private static final int MAX_BACKOFF_FACTOR = 4;

    /** A page of 128 KiB takes this long at 260 kbit/s. */
    private static final long MAX_ADAPTIVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private int windowPageCount = 1;
    private boolean isWaiting;
    private long waitStartNanos;
    private long lastPageDelayNanos;

    /** Returns the window of one of a loop's {@code downloadCount} downloads, which may all use one connection. */
    int getWindowPageCount(Link link, int downloadCount) {
        int sharePageCount = MAX_CONNECTION_PAGE_COUNT / Math.max(1, downloadCount);
        return Math.min(windowPageCount, Math.clamp(sharePageCount, 1, link.maxWindowPageCount));
    }

    /** Starts or continues a wait, and returns the time at which the request may be repeated. */
    long startTimer(Link link, long nowNanos) {
        if (!isWaiting) {
            isWaiting = true;
            waitStartNanos = nowNanos;
        }
        long backoffNanos =
                Math.clamp(nowNanos - waitStartNanos, link.minTimeoutNanos, MAX_BACKOFF_FACTOR * link.minTimeoutNanos);
        return nowNanos + Math.max(backoffNanos, Math.min(2 * lastPageDelayNanos, MAX_ADAPTIVE_TIMEOUT_NANOS));
    }

    /** Ends the wait without a page, which measures nothing. */
    void stopTimer() {
        isWaiting = false;
    }

    void onStoredPage(long nowNanos) {
        onPage(nowNanos);
        windowPageCount = Math.min(windowPageCount + 1, MAX_CONNECTION_PAGE_COUNT);
    }

    /** Ends the wait with a page, which may be a duplicate. */
    void onPage(long nowNanos) {
        if (isWaiting) {
            lastPageDelayNanos = nowNanos - waitStartNanos;
        }
        isWaiting = false;
    }

    void resetWindow() {
        windowPageCount = 1;
    }
}
