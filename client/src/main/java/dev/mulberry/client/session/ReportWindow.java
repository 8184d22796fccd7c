package dev.mulberry.client.session;

import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LimitReportsEncoder;

/**
 * Flow control of the report stream: the node may send reports up to one window beyond what the active link has
 * received.
 *
 * <p>A pause stops moving the window and keeps reading the socket. Leaving the socket unread instead would hold back
 * query answers, which a listener may need to finish its reports, and the heartbeats that tell a paused node from a
 * healthy one.
 */
final class ReportWindow {
    static final int UNLIMITED = 0;

    private final int windowBytes;

    private long limitBytes;
    private boolean paused;

    ReportWindow(int windowBytes) {
        this.windowBytes = windowBytes;
    }

    boolean isEnabled() {
        return windowBytes != UNLIMITED;
    }

    void setPaused(boolean paused) {
        this.paused = paused;
    }

    /** Sends the first limit of {@code link}, which must precede its subscription. */
    void startLink(GatewayLink link) {
        if (isEnabled()) {
            sendLimit(link, paused ? 0 : link.getReceivedBytes() + windowBytes);
        }
    }

    /** Raises the limit of the active {@code link} once half of the window is used. */
    void advanceLimit(GatewayLink link) {
        if (isEnabled() && !paused && limitBytes - link.getReceivedBytes() <= windowBytes / 2) {
            sendLimit(link, link.getReceivedBytes() + windowBytes);
        }
    }

    private void sendLimit(GatewayLink link, long newLimitBytes) {
        limitBytes = newLimitBytes;
        FrameWriter writer = link.getWriter();
        writer.endFrame(writer.beginFrame(new LimitReportsEncoder()).limitBytes(limitBytes));
    }
}
