package dev.mulberry.node.gateway;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.node.feed.ReportWriter;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.RateLimiter;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.protocol.KeyRevokedEncoder;
import dev.mulberry.protocol.LogClosedEncoder;
import dev.mulberry.protocol.LogoutEncoder;
import dev.mulberry.protocol.NodeReadyEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.UnreachableSitesEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The state of one client connection. Output accumulates and is written at most once per poll. Closing takes effect at
 * the end of the poll, so any code may close a session while it iterates over sessions.
 */
final class Session extends ReportStreams {

    /** A session with less unsent output is never paused, and its output does not count against the memory limits. */
    private static final int MIN_PAUSE_THRESHOLD_BYTES = 4096;

    /** The unsent output at which reports and query results wait, however much memory is free. */
    private static final int MAX_PAUSE_THRESHOLD_BYTES = 16 << 20;

    /** Sessions pause at this part of the memory limits, so that only answers that cannot wait reach them. */
    private static final int PAUSE_DIVISOR = 3;

    /** Only answers that cannot wait, such as rejections, take the output this far beyond the pause threshold. */
    private static final int MAX_EXCESS_BYTES = 8 << 20;

    private static final int MAX_DEFERRED_BYTES = 3 * 1024;
    private static final long MAX_FULL_SOCKET_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_INPUT_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** After a backlog of this duration, one of every {@link #ADMISSION_DIVISOR} requests is admitted. */
    private static final long FULL_SHEDDING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int ADMISSION_DIVISOR = 16;
    private static final long LOGON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_SILENT_INTERVAL_COUNT = 3;

    /** Well below the 2 s after which the client library's {@code connect} completes without a stream. */
    private static final long MAX_PRESENT_START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Cutoff(int shardId, int origin, long lastPosition) {}

    /** The account's next session in the {@link SubscriberTable}, which alone changes it. */
    @Nullable
    Session nextSubscriber;

    // Both are allocated at their first use, so that the objects of an order lie together.
    private @Nullable Set<Cutoff> sentCutoffs;
    private @Nullable SessionMassCancels massCancels;
    private final GatewayContext context;
    private final ClientConnection connection;

    /** Borrowed from the loop's pool until the next flush. */
    private @Nullable FrameWriter output;
    /** An upper bound on the connection's unsent bytes, which saves a call per report. */
    private long unsentBytes;

    private long inputBytes;

    /** What this session has added to {@link ClientResource#BUFFERS}. */
    private long countedBytes;

    /** A connection has a usage of its own until it logs on. */
    private AccountUsage usage = new AccountUsage();

    private long writtenBytes;
    private long reportLimitBytes = Long.MAX_VALUE;
    private boolean flushScheduled;
    private long deferredUntilNanos = Loop.NO_DEADLINE;
    private long lastWriteNanos;
    private boolean closed;
    private boolean dealer;
    private boolean inputWaiting;
    private @Nullable ReferenceData appliedReferenceData;
    private long silenceTimeoutNanos = LOGON_TIMEOUT_NANOS;
    private long lastReceiveNanos;

    /** Since when each read has left input in the socket. */
    private long fullSocketSinceNanos = Loop.NO_DEADLINE;

    /** Since when input has been in the socket after a read, or waiting for the loop. */
    private long inputBacklogSinceNanos = Loop.NO_DEADLINE;

    private @Nullable Account account;
    private @Nullable RateLimiter rateLimiter;

    private long lastKeepaliveNanos;
    private int backloggedRequestCount;
    private boolean readinessSent;
    private int sentUnreachableSiteMask = -1;
    private int sentRevocationCount;
    private int reportAccountId;
    private int disconnectTimeoutMillis;
    private int pendingCommandCount;
    private long positionsDeadlineNanos = Loop.NO_DEADLINE;
    private long startTimestamp;
    private long presentStartDeadlineNanos;

    Session(GatewayContext context, ClientConnection connection) {
        this.context = context;
        this.connection = connection;

        lastReceiveNanos = context.getNowNanos();
    }

    /** Loads what a request and its answer will touch; see {@link GatewayContext#keepLoadedValue}. */
    void prefetchState() {
        context.keepLoadedValue(lastWriteNanos
                + writtenBytes
                + pendingCommandCount
                + usage.usedUnits[0]
                + (account == null ? 0 : account.id())
                + (context.getSubscribers().findFirstSession(reportAccountId) == null ? 0 : 1));
    }

    /** Loads the row of a subscribed session's stream, which may span two cache lines. */
    void prefetchStream(int shardId) {
        context.keepLoadedValue(
                getDeliveredPosition(shardId, 0) + getDeliveredPosition(shardId, Protocol.MAX_SITE_COUNT - 1));
    }

    boolean isAuthenticated() {
        return account != null;
    }

    Account getAccount() {
        return Objects.requireNonNull(account, "the session is not authenticated");
    }

    void setAccount(Account account) {
        this.account = account;
        usage = context.getUsage(account.id());
        dealer = account.role() == AccountRole.DEALER;
        rateLimiter = context.getNode().getRateLimiter(account.id());
    }

    /** Returns the limiter that the account's sessions on this node share. */
    RateLimiter getRateLimiter() {
        return Objects.requireNonNull(rateLimiter, "the session is not authenticated");
    }

    AccountUsage getUsage() {
        return usage;
    }

    boolean isDealer() {
        return dealer;
    }

    /** Returns whether the account is an operator or a viewer. */
    boolean readsAllAccounts() {
        return AccountRoles.readsAllAccounts(getAccount().role());
    }

    void setHeartbeatInterval(int intervalMillis) {
        silenceTimeoutNanos = MAX_SILENT_INTERVAL_COUNT * TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    }

    long getHeartbeatIntervalNanos() {
        return silenceTimeoutNanos / MAX_SILENT_INTERVAL_COUNT;
    }

    void recordInput(long nowNanos) {
        lastReceiveNanos = nowNanos;
        boolean hasUnreadInput = connection.hasUnreadInput();
        fullSocketSinceNanos = hasUnreadInput ? Math.min(fullSocketSinceNanos, nowNanos) : Loop.NO_DEADLINE;
        inputBacklogSinceNanos =
                hasUnreadInput || inputWaiting ? Math.min(inputBacklogSinceNanos, nowNanos) : Loop.NO_DEADLINE;
    }

    /**
     * Returns whether to refuse the next request, because the input has been queueing for lack of this loop's time. A
     * cancel cannot overtake there, so the queue must be emptied by refusals, which cost a fraction of an answered
     * order. If even refusals do not empty it, a few requests pass, because the loop would otherwise fill nothing.
     */
    boolean shedsNextRequest(boolean isPost) {
        long backlogNanos = lastReceiveNanos - inputBacklogSinceNanos;
        boolean isLate = backlogNanos > MAX_INPUT_BACKLOG_NANOS
                || (!isPost && lastReceiveNanos - fullSocketSinceNanos > MAX_FULL_SOCKET_NANOS);
        return isLate && (backlogNanos < FULL_SHEDDING_NANOS || backloggedRequestCount++ % ADMISSION_DIVISOR != 0);
    }

    /** Returns true once per {@code intervalNanos} of an input backlog. Other output is no answer to a heartbeat. */
    boolean tryStartKeepalive(long nowNanos, long intervalNanos) {
        boolean isDue = nowNanos - Math.max(lastKeepaliveNanos, inputBacklogSinceNanos) >= intervalNanos;
        lastKeepaliveNanos = isDue ? nowNanos : lastKeepaliveNanos;
        return isDue;
    }

    /** Stops or resumes reading the socket, while input that has been read waits for the loop. */
    void setInputWaiting(boolean waiting) {
        inputWaiting = waiting;
        connection.setInputPaused(waiting);
        if (waiting) {
            inputBacklogSinceNanos = Math.min(inputBacklogSinceNanos, context.getNowNanos());
        } else if (!connection.hasUnreadInput()) {
            inputBacklogSinceNanos = Loop.NO_DEADLINE;
        }
    }

    long getLastReceiveNanos() {
        return lastReceiveNanos;
    }

    /** Applies changed limits, and closes the session if its secret has been replaced. */
    void refreshAccount() {
        ReferenceData referenceData = context.getNode().getReferenceData();
        if (referenceData.equals(appliedReferenceData)) {
            return;
        }
        appliedReferenceData = referenceData;
        Account current = referenceData.findAccount(getAccount().id());
        if (current != null && current.secretHash().equals(getAccount().secretHash())) {
            account = current;
            logOutIfDisabledOperator(current, referenceData);
        } else {
            logOut(Reason.AUTHENTICATION_FAILED, "the account's secret has been replaced");
        }
    }

    /** Returns true if it ended the session. Other disabled accounts stay, to cancel and to receive their reports. */
    boolean logOutIfDisabledOperator(Account candidate, ReferenceData referenceData) {
        boolean refused = AccountRoles.readsAllAccounts(candidate.role()) && referenceData.isDisabled(candidate.id());
        if (refused) {
            logOut(Reason.ACCOUNT_DISABLED, "account " + candidate.name() + " is disabled");
        }
        return refused;
    }

    /**
     * Closes a silent session. One whose socket the loop does not read is spared, unless its client relies on
     * cancel-on-disconnect, because that client may have failed.
     */
    void checkActivity(long nowNanos) {
        boolean isSpared = inputWaiting && disconnectTimeoutMillis == 0;
        if (!isSpared && nowNanos - lastReceiveNanos > silenceTimeoutNanos) {
            long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(silenceTimeoutNanos);
            String missing = account == null ? "logon" : "message";
            logOut(Reason.HEARTBEAT_TIMEOUT, "no " + missing + " arrived within " + timeoutMillis + " ms");
        }
    }

    /** @param newReportAccountId the session's own account, or {@link ReportWriter#ALL_ACCOUNTS} for a drop copy */
    void subscribe(int shardCount, int newReportAccountId, int newDisconnectTimeoutMillis) {
        reportAccountId = newReportAccountId;
        disconnectTimeoutMillis = newDisconnectTimeoutMillis;
        createStreams(shardCount);
    }

    /** @param timestamp when the client first subscribed, or {@link Protocol#NO_TIMESTAMP} for now */
    void setStartTimestamp(long timestamp) {
        long referenceNanos = context.getNode().getClockGuard().readReferenceNanos();
        boolean hasReference = referenceNanos != HybridTimestamp.UNSTAMPED;
        long ageNanos = 0;
        if (timestamp > Protocol.NO_TIMESTAMP) {
            startTimestamp = timestamp;
            ageNanos = hasReference ? Math.max(0, referenceNanos - timestamp) : MAX_PRESENT_START_DELAY_NANOS;
        } else {
            startTimestamp = hasReference ? referenceNanos : Protocol.NO_TIMESTAMP;
        }
        presentStartDeadlineNanos = context.getNowNanos() + MAX_PRESENT_START_DELAY_NANOS - ageNanos;
    }

    /** Without reference time at the subscription, this counts back from what the node knows of the time now. */
    long getStartTimestamp() {
        if (startTimestamp != Protocol.NO_TIMESTAMP) {
            return startTimestamp;
        }
        long ageNanos = context.getNowNanos() - (presentStartDeadlineNanos - MAX_PRESENT_START_DELAY_NANOS);
        return Math.max(1, context.getNode().getClockGuard().readClampedWallNanos() - ageNanos);
    }

    /** Returns false once a stream that started at the present could miss reports that the client expects. */
    boolean mayStartAtPresent() {
        return context.getNowNanos() < presentStartDeadlineNanos;
    }

    /** Tells a standby connection, once, that its session may move here. */
    void sendReadiness() {
        if (!readinessSent && !closed && isAuthenticated() && !readsAllAccounts() && !isSubscribed()) {
            readinessSent = true;
            FrameWriter writer = getOutput();
            writer.endFrame(writer.beginFrame(new NodeReadyEncoder()));
        }
    }

    /** Tells a subscribed dealer {@code siteMask}, unless that is what it was last told. */
    void sendUnreachableSites(int siteMask) {
        if (siteMask != sentUnreachableSiteMask
                && isSubscribed()
                && getAccount().role() == AccountRole.DEALER) {
            sentUnreachableSiteMask = siteMask;
            FrameWriter writer = getOutput();
            writer.endFrame(writer.beginFrame(new UnreachableSitesEncoder()).siteMask((short) siteMask));
        }
    }

    /** Sends those of {@code revocations}, which only grows at its end, that the client has not been sent. */
    void sendRevocations(List<KeyRevocation> revocations) {
        while (sentRevocationCount < revocations.size() && isAuthenticated()) {
            KeyRevocation revocation = revocations.get(sentRevocationCount++);
            FrameWriter writer = getOutput();
            writer.endFrame(writer.beginFrame(new KeyRevokedEncoder())
                    .keyHash(revocation.keyHash())
                    .signature(revocation.signature()));
        }
    }

    int getReportAccountId() {
        return reportAccountId;
    }

    int getDisconnectTimeoutMillis() {
        return disconnectTimeoutMillis;
    }

    SessionMassCancels getMassCancels() {
        if (massCancels == null) {
            massCancels = new SessionMassCancels();
        }
        return massCancels;
    }

    /** See {@link SessionMassCancels#findCoveringId}. */
    long findCoveringMassCancelId(long requestId, int instrumentId) {
        return massCancels == null
                ? SessionMassCancels.NOT_COVERED
                : massCancels.findCoveringId(requestId, instrumentId);
    }

    int getPendingCommandCount() {
        return pendingCommandCount;
    }

    void addPendingCommands(int delta) {
        pendingCommandCount += delta;
    }

    long getPositionsDeadlineNanos() {
        return positionsDeadlineNanos;
    }

    void setPositionsDeadlineNanos(long deadlineNanos) {
        positionsDeadlineNanos = deadlineNanos;
    }

    /** Returns the writer for this poll's output. Do not keep it. */
    FrameWriter getOutput() {
        scheduleFlush();
        return getWriter();
    }

    /** Returns the same writer for output that may wait; see {@link WriteScheduler}. */
    FrameWriter getDeferredOutput() {
        if (getOutputLength() >= MAX_DEFERRED_BYTES) {
            scheduleFlush();
        } else if (!flushScheduled && deferredUntilNanos == Loop.NO_DEADLINE) {
            deferredUntilNanos = context.getWriteScheduler().addDeferredSession(this, context.getNowNanos());
        }
        return getWriter();
    }

    /** Returns the writer for output that waits only if the session has just been written to. */
    FrameWriter getPacedOutput() {
        return flushScheduled || context.getNowNanos() - lastWriteNanos >= WriteScheduler.MIN_DELAY_NANOS
                ? getOutput()
                : getDeferredOutput();
    }

    /** A session that waits for an urgent write, as a closed one does, must get no other: it would be queued twice. */
    boolean isDeferredUntil(long dueNanos) {
        return !flushScheduled && deferredUntilNanos == dueNanos;
    }

    /** Sends the cut-off of a closed log, once per connection. */
    void sendLogClosed(int shardId, int origin, long lastPosition) {
        if (sentCutoffs == null) {
            sentCutoffs = new HashSet<>();
        }
        if (sentCutoffs.add(new Cutoff(shardId, origin, lastPosition))) {
            FrameWriter writer = getOutput();
            writer.endFrame(writer.beginFrame(new LogClosedEncoder())
                    .shard((short) shardId)
                    .origin((short) origin)
                    .lastPosition(lastPosition));
        }
    }

    void rejectQuery(long queryId, Rejection rejection) {
        rejection.writeQueryRejected(getOutput(), queryId);
    }

    /** Returns whether the client reads fast enough to be sent more reports or query results. */
    boolean isWritable() {
        if (closed || unsentBytes + getOutputLength() < MIN_PAUSE_THRESHOLD_BYTES) {
            return !closed;
        }
        long outputBytes = countBufferedBytes() - inputBytes;
        // Scaled twice, because a simulation has fewer sessions as well as less output.
        int thresholdBytes =
                context.scaleSize(context.scaleSize(MAX_PAUSE_THRESHOLD_BYTES, 0), MIN_PAUSE_THRESHOLD_BYTES);
        return outputBytes < thresholdBytes && !isMemoryShareExceeded(outputBytes, PAUSE_DIVISOR);
    }

    /** Returns whether the session is writable and below the limit of the client's last {@code LimitReports}. */
    boolean acceptsReports() {
        return writtenBytes + getOutputLength() < reportLimitBytes && isWritable();
    }

    void setReportLimitBytes(long limitBytes) {
        reportLimitBytes = limitBytes;
    }

    void addInputBytes(long delta) {
        inputBytes += delta;
        closeIfOverflowing();
    }

    /**
     * Updates the memory limits with this session's buffers, and closes it if it holds more than its share of a full
     * limit.
     */
    void closeIfOverflowing() {
        if (closed
                || account == null
                || countedBytes + inputBytes + unsentBytes + getOutputLength() < MIN_PAUSE_THRESHOLD_BYTES) {
            return;
        }
        long bufferedBytes = countBufferedBytes();
        if (bufferedBytes >= context.scaleSize(MAX_PAUSE_THRESHOLD_BYTES, 0) + MAX_EXCESS_BYTES) {
            logOut(Reason.SLOW_CONSUMER, "the client has not read " + bufferedBytes + " bytes of answers");
        } else if (isMemoryShareExceeded(bufferedBytes, 1)) {
            logOut(
                    Reason.SLOW_CONSUMER,
                    "the connection has " + bufferedBytes
                            + " buffered bytes, and its account or gateway loop is at its memory limit");
        }
    }

    boolean isClosed() {
        return closed;
    }

    String getRemoteAddress() {
        return connection.getRemoteAddress();
    }

    void logOut(Reason reason, String detail) {
        if (!closed) {
            FrameWriter writer = getWriter();
            writer.endFrame(
                    writer.beginFrame(new LogoutEncoder()).reason(reason).detail(detail));
            sendOutput();
            close();
        }
    }

    void close() {
        if (!closed) {
            scheduleFlush();
            closed = true;
        }
    }

    /** Ends a poll. A closed session is flushed exactly once. */
    void flush(long nowNanos) {
        if (closed) {
            connection.close();
            setCountedBytes(0);
        } else {
            sendOutput();
            flushScheduled = false;
            deferredUntilNanos = Loop.NO_DEADLINE;
            lastWriteNanos = nowNanos;
        }
        if (output != null) {
            context.getWriterPool().releaseWriter(output);
            output = null;
        }
    }

    private FrameWriter getWriter() {
        if (output == null) {
            output = context.getWriterPool().acquireWriter();
        }
        return output;
    }

    private int getOutputLength() {
        return output == null ? 0 : output.getLength();
    }

    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            context.getWriteScheduler().addUrgentSession(this);
        }
    }

    private void sendOutput() {
        if (output != null && output.getLength() > 0) {
            connection.send(output.getBuffer(), 0, output.getLength());
            unsentBytes += output.getLength();
            writtenBytes += output.getLength();
            output.clear();
        }
    }

    private long countBufferedBytes() {
        unsentBytes = connection.getUnsentBytes();
        long outputBytes = unsentBytes + getOutputLength();
        setCountedBytes(inputBytes + (outputBytes < MIN_PAUSE_THRESHOLD_BYTES ? 0 : outputBytes));
        return countedBytes;
    }

    private void setCountedBytes(long byteCount) {
        context.getMemoryLimit(ClientResource.BUFFERS).addUnits(usage, byteCount - countedBytes);
        countedBytes = byteCount;
    }

    private boolean isMemoryShareExceeded(long byteCount, int divisor) {
        return context.getMemoryLimit(ClientResource.BUFFERS)
                .isShareExceeded(usage, byteCount, context.getMemoryLimit(ClientResource.CONNECTIONS), divisor);
    }
}
