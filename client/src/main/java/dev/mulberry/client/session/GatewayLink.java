package dev.mulberry.client.session;

import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.FrameWriterPool;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.HeartbeatEncoder;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.protocol.KeyRevokedDecoder;
import dev.mulberry.protocol.LogonAcceptedDecoder;
import dev.mulberry.protocol.LogonEncoder;
import dev.mulberry.protocol.LogoutDecoder;
import dev.mulberry.protocol.LogoutEncoder;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.NodeReadyDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.SiteAddresses;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one node: its logon, framing, heartbeats, and how long it has owed an answer.
 *
 * <p>A connection can stall in one direction. The node then reads no request, but still sends fills and confirmations.
 * Such input therefore ends a silence only while the answers are not overdue.
 */
final class GatewayLink implements Connector.Listener, FrameReader.Handler {
    /** Receives the link's events. */
    interface Owner {
        void onLoggedOn(GatewayLink link, LogonDetails logon);

        void onFrame(GatewayLink link, Frame frame);

        void onHeartbeatAnswered(long roundTripNanos);

        void onFailed(GatewayLink link, MulberryException cause);
    }

    private static final long NOT_WAITING = Long.MIN_VALUE;
    private static final int SILENT_INTERVALS_UNTIL_FAILURE = 2;

    /** An older node cannot tell whether a refused request has run before. */
    private static final int MIN_NODE_SCHEMA_VERSION = 4;

    /** Long enough for a session to read the reports that may be queued ahead of an answer. */
    private static final long ANSWER_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long MIN_ANSWER_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * The leaders start a cancel-on-disconnect timer when a node has been silent for 2 s, so the session must notice
     * first.
     */
    private static final long MAX_IDLE_WITH_DISCONNECT_TIMER_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A busy link needs no heartbeat to stay alive, but its echoes keep the reference clock from drifting. */
    private static final long MAX_CLOCK_SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final int nodeIndex;
    private final SessionOptions options;
    private final LongSupplier nanoClock;
    private final ReferenceClock referenceClock;
    private final Owner owner;
    private final long heartbeatIntervalNanos;
    private final long activeIdleNanos;
    private final FrameReader reader;
    private final FrameWriterPool writers;
    private final Connector.Connection connection;

    private @Nullable FrameWriter output;
    private @Nullable LogonDetails logon;
    private List<List<InetSocketAddress>> otherSites = List.of();
    private boolean closed;
    private boolean nodeReady;
    private boolean heartbeatOutstanding;
    private long logonNanos;
    private int nodeSchemaVersion;

    /** When the last heartbeat, or else the logon, was sent. */
    private long heartbeatSentNanos;

    private long lastSentNanos;
    private long lastReceivedNanos;
    private long receivedBytes;
    private long waitingSinceNanos;
    private long answerDeadlineNanos = Long.MAX_VALUE;

    GatewayLink(
            Connector connector,
            int nodeIndex,
            SessionOptions options,
            SessionCodecs codecs,
            LongSupplier nanoClock,
            ReferenceClock referenceClock,
            Owner owner) {
        this.nodeIndex = nodeIndex;
        this.options = options;
        this.reader = new FrameReader(codecs.frame);
        this.writers = codecs.writers;
        this.nanoClock = nanoClock;
        this.referenceClock = referenceClock;
        this.owner = owner;
        this.heartbeatIntervalNanos = options.getHeartbeatInterval().toNanos();
        this.activeIdleNanos = options.getCancelOnDisconnect().isZero()
                ? heartbeatIntervalNanos
                : Math.min(heartbeatIntervalNanos, MAX_IDLE_WITH_DISCONNECT_TIMER_NANOS);
        this.waitingSinceNanos = nanoClock.getAsLong();
        this.connection = connector.openConnection(nodeIndex, this);
    }

    int getNodeIndex() {
        return nodeIndex;
    }

    /** Returns null until the node has accepted the logon. */
    @Nullable
    LogonDetails getLogon() {
        return logon;
    }

    /** Returns the writer for output until the next poll. Do not keep it. */
    FrameWriter getWriter() {
        if (output == null) {
            output = writers.acquireWriter();
        }
        return output;
    }

    /** Returns how long the node has owed an answer and sent nothing. */
    long getSilenceNanos(long nowNanos) {
        return waitingSinceNanos == NOT_WAITING ? 0 : nowNanos - waitingSinceNanos;
    }

    List<List<InetSocketAddress>> getOtherSites() {
        return otherSites;
    }

    int getNodeSchemaVersion() {
        return nodeSchemaVersion;
    }

    long getLogonNanos() {
        return logonNanos;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    List<Object> listPrefetchedObjects() {
        return List.of(reader, connection);
    }

    boolean isNodeReady() {
        return nodeReady;
    }

    boolean isWaiting() {
        return waitingSinceNanos != NOT_WAITING;
    }

    /** Returns how long the outstanding heartbeat has gone unanswered, or 0 if there is none. */
    long getHeartbeatAgeNanos(long nowNanos) {
        return heartbeatOutstanding ? nowNanos - heartbeatSentNanos : 0;
    }

    boolean hasRespondedSince(long timeNanos) {
        return logon != null && lastReceivedNanos >= timeNanos;
    }

    /**
     * Starts to wait for the answer to a request. A session whose failover timeout is raised gives a listener that time
     * to read its reports in any case, so {@code timeoutIncreaseNanos} is not waited for twice.
     */
    void expectAnswer(long nowNanos, long timeoutIncreaseNanos) {
        if (waitingSinceNanos == NOT_WAITING) {
            waitingSinceNanos = nowNanos;
        }
        answerDeadlineNanos = Math.min(
                answerDeadlineNanos,
                nowNanos + Math.max(MIN_ANSWER_OVERDUE_NANOS, ANSWER_OVERDUE_NANOS - timeoutIncreaseNanos));
    }

    /** Records that the node has answered something, or has nothing to answer. */
    void clearAnswerDeadline() {
        answerDeadlineNanos = Long.MAX_VALUE;
    }

    /** Asks for an immediate echo, which tells a silent node from a slow shard. At most one is outstanding. */
    void sendHeartbeat(long nowNanos) {
        if (logon != null && !heartbeatOutstanding) {
            heartbeatOutstanding = true;
            heartbeatSentNanos = nowNanos;
            FrameWriter writer = getWriter();
            writer.endFrame(writer.beginFrame(new HeartbeatEncoder()).sequence(nowNanos));
            expectAnswer(nowNanos, 0);
        }
    }

    /** Sends what has been written, keeps the connection alive, and returns the next deadline. */
    long poll(long nowNanos, boolean standby) {
        // A node tolerates three silent intervals. A standby uses two, which halves what it costs.
        long idleNanos = standby ? 2 * heartbeatIntervalNanos : activeIdleNanos;
        long failureNanos = SILENT_INTERVALS_UNTIL_FAILURE * heartbeatIntervalNanos;
        if (getSilenceNanos(nowNanos) >= failureNanos) {
            onClosed(new MulberryException(
                    Reason.HEARTBEAT_TIMEOUT, "no answer for " + TimeUnit.NANOSECONDS.toMillis(failureNanos) + " ms"));
            return nowNanos;
        }
        if ((nowNanos - lastSentNanos >= idleNanos && getWriter().getLength() == 0)
                || (lastSentNanos - heartbeatSentNanos >= MAX_CLOCK_SAMPLE_INTERVAL_NANOS)) {
            sendHeartbeat(nowNanos);
        }
        flushFrames(nowNanos);
        return logon == null || heartbeatOutstanding ? waitingSinceNanos + failureNanos : lastSentNanos + idleNanos;
    }

    /** Tells the node that the application ended the session, and closes the connection. */
    void logOut(boolean hasUnansweredRequests) {
        if (logon != null && !closed) {
            FrameWriter writer = getWriter();
            writer.endFrame(
                    writer.beginFrame(new LogoutEncoder()).reason(Reason.NONE).detail(""));
            flushFrames(nanoClock.getAsLong());
            if (hasUnansweredRequests) {
                closed = true;
                connection.closeAfterPeer();
            }
        }
        close();
    }

    /** Closes the connection without notifying the owner. */
    void close() {
        if (!closed) {
            closed = true;
            connection.close();
        }
    }

    @Override
    public void onConnected() {
        FrameWriter writer = getWriter();
        writer.endFrame(writer.beginFrame(new LogonEncoder())
                .protocolVersion(Protocol.VERSION)
                .heartbeatIntervalMillis((int) options.getHeartbeatInterval().toMillis())
                .account(options.getAccount())
                .secret(options.getSecret()));
        heartbeatSentNanos = nanoClock.getAsLong();
        flushFrames(heartbeatSentNanos);
    }

    @Override
    public void onBytes(DirectBuffer buffer, int offset, int length) {
        lastReceivedNanos = nanoClock.getAsLong();
        receivedBytes += length;
        if (logon != null && lastReceivedNanos < answerDeadlineNanos) {
            endSilence();
        }
        try {
            reader.read(buffer, offset, length, this);
        } catch (MalformedFrameException e) {
            onClosed(new MulberryException(
                    Reason.PROTOCOL_VIOLATION, "the node sent an invalid frame: " + e.getMessage(), e));
        }
    }

    @Override
    public void onFrame(Frame frame) {
        if (closed) {
            return;
        }
        switch (frame.getTemplateId()) {
            case LogonAcceptedDecoder.TEMPLATE_ID -> {
                nodeSchemaVersion = frame.getSchemaVersion();
                if (nodeSchemaVersion < MIN_NODE_SCHEMA_VERSION) {
                    onClosed(new MulberryException(
                            Reason.UNSUPPORTED_VERSION, "the node's release precedes 0.6.0; upgrade the sites first"));
                    return;
                }
                LogonAcceptedDecoder accepted = frame.decode(new LogonAcceptedDecoder());
                otherSites = SiteAddresses.parseSites(accepted.otherSites());
                logon = new LogonDetails(
                        accepted.accountId(),
                        accepted.role(),
                        accepted.nodeId(),
                        accepted.siteCount(),
                        accepted.shardCount(),
                        accepted.requestIdSlot());
                logonNanos = lastReceivedNanos;
                referenceClock.recordSample(accepted.referenceTimestamp(), heartbeatSentNanos, lastReceivedNanos);
                clearAnswerDeadline();
                endSilence();
                owner.onLoggedOn(this, logon);
            }
            case LogoutDecoder.TEMPLATE_ID -> {
                LogoutDecoder logout = frame.decode(new LogoutDecoder());
                onClosed(new MulberryException(logout.reason(), logout.detail()));
            }
            case HeartbeatDecoder.TEMPLATE_ID -> {
                HeartbeatDecoder echo = frame.decode(new HeartbeatDecoder());
                referenceClock.recordSample(echo.referenceTimestamp(), echo.sequence(), lastReceivedNanos);
                clearAnswerDeadline();
                endSilence();
                owner.onFrame(this, frame);
            }
            case KeyRevokedDecoder.TEMPLATE_ID -> {
                KeyRevokedDecoder revoked = frame.decode(new KeyRevokedDecoder());
                connection.recordRevocation(new KeyRevocation(revoked.keyHash(), revoked.signature()));
            }
            case NodeReadyDecoder.TEMPLATE_ID -> nodeReady = true;
            default -> owner.onFrame(this, frame);
        }
    }

    @Override
    public void onClosed(MulberryException cause) {
        if (!closed) {
            close();
            owner.onFailed(this, cause);
        }
    }

    private void endSilence() {
        if (heartbeatOutstanding) {
            owner.onHeartbeatAnswered(lastReceivedNanos - heartbeatSentNanos);
        }
        waitingSinceNanos = NOT_WAITING;
        heartbeatOutstanding = false;
    }

    private void flushFrames(long nowNanos) {
        if (output == null) {
            return;
        }
        if (output.getLength() > 0 && !closed) {
            connection.write(output.getBuffer(), 0, output.getLength());
            lastSentNanos = nowNanos;
        }
        writers.releaseWriter(output);
        output = null;
    }
}
