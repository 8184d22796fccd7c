package dev.mulberry.node.gateway;

import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.ReportWriter;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.protocol.LimitReportsDecoder;
import dev.mulberry.protocol.LogonAcceptedDecoder;
import dev.mulberry.protocol.LogonAcceptedEncoder;
import dev.mulberry.protocol.LogonDecoder;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.SelectShardsDecoder;
import dev.mulberry.protocol.SubscribeReportsDecoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life cycle of a loop's sessions: logon, report subscription, timers, the flush after each poll, and closing. */
final class SessionRegistry {

    private static final int MAX_HEARTBEAT_INTERVAL_MILLIS = 600_000;

    /** Each subscription multiplies the cost of the account's reports. */
    private static final int MAX_SUBSCRIBERS_PER_ACCOUNT = 64;

    /** Every session's timers are checked once in this period, a slice at a time. */
    private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int SWEEP_SLICE_SIZE = 256;

    private static final int SESSIONS_PER_SWEEP_JOB = 32;

    /** A draining node sends its clients away gradually, so that the other nodes see no burst of reconnections. */
    private static final int MAX_DRAINED_PER_SLICE = 32;

    private static final String DRAINING_DETAIL = "this node is being drained; use another node of the site";
    private static final long POSITIONS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ArrayDeque<Session> sweepOrder = new ArrayDeque<>();
    private final Consumer<Session> closeHandler = this::removeSession;
    private final GatewayContext context;
    private final List<ShardChannel> channels;
    private final BookSubscriptions books;
    private final HeartbeatResponder heartbeats;
    private long nextSweepNanos;
    private boolean isSweeping;
    private long subscriptionCount;

    SessionRegistry(
            GatewayContext context,
            List<ShardChannel> channels,
            BookSubscriptions books,
            HeartbeatResponder heartbeats) {
        this.context = context;
        this.channels = channels;
        this.books = books;
        this.heartbeats = heartbeats;
    }

    Session openSession(ClientConnection connection) {
        context.getCounter("gateway_connections_opened").increment();
        sweepOrder.add(new Session(context, connection));
        return sweepOrder.getLast();
    }

    void onLogon(Session session, Frame frame) {
        LogonDecoder logon = frame.decode(new LogonDecoder());
        ReferenceData referenceData = context.getNode().getReferenceData();
        Account account = referenceData.findAccount(logon.account());
        int intervalMillis = logon.heartbeatIntervalMillis();
        if (logon.protocolVersion() != Protocol.VERSION) {
            refuseLogon(
                    session,
                    account,
                    Reason.UNSUPPORTED_VERSION,
                    "protocolVersion must be " + Protocol.VERSION + ", not " + logon.protocolVersion());
        } else if (intervalMillis < 1 || intervalMillis > MAX_HEARTBEAT_INTERVAL_MILLIS) {
            refuseLogon(
                    session,
                    account,
                    Reason.INVALID_ARGUMENT,
                    "heartbeatIntervalMillis must be 1 to " + MAX_HEARTBEAT_INTERVAL_MILLIS + ", not "
                            + intervalMillis);
        } else if (account == null || !account.secretHash().matchesSecret(logon.secret())) {
            refuseCredentials(session, account, referenceData);
        } else if (context.getNode().getHealth().isDraining() && !AccountRoles.readsAllAccounts(account.role())) {
            refuseLogon(session, account, Reason.SHUTTING_DOWN, DRAINING_DETAIL);
        } else if (session.logOutIfDisabledOperator(account, referenceData)) {
            context.getAccessRecorder().recordRefusedLogon(session, account, Reason.ACCOUNT_DISABLED, "");
        } else {
            acceptLogon(session, account, intervalMillis, frame.getSchemaVersion());
        }
    }

    void onSelectShards(Session session, Frame frame) {
        if (session.isSubscribed()) {
            session.logOut(Reason.PROTOCOL_VIOLATION, "SelectShards must precede SubscribeReports");
        } else {
            session.selectShards(frame.decode(new SelectShardsDecoder()).shardMask());
        }
    }

    void onSubscribeReports(Session session, Frame frame) {
        SubscribeReportsDecoder request = frame.decode(new SubscribeReportsDecoder());
        boolean dropCopy = request.dropCopy() == BooleanType.TRUE;
        int accountId =
                dropCopy ? ReportWriter.ALL_ACCOUNTS : session.getAccount().id();
        int disconnectTimeoutMillis = request.cancelOnDisconnectMillis();
        if (session.isSubscribed()) {
            session.logOut(Reason.PROTOCOL_VIOLATION, "SubscribeReports may be sent once per connection");
        } else if (session.readsAllAccounts() ? disconnectTimeoutMillis != 0 : dropCopy) {
            session.logOut(
                    Reason.NOT_PERMITTED,
                    "dropCopy is for operators and viewers, and cancelOnDisconnectMillis for others");
        } else if (disconnectTimeoutMillis < 0) {
            session.logOut(Reason.INVALID_ARGUMENT, "cancelOnDisconnectMillis must not be negative");
        } else if (context.getSubscribers()
                        .countSessions(accountId, session.getAccount().id())
                >= MAX_SUBSCRIBERS_PER_ACCOUNT) {
            session.logOut(
                    Reason.OVERLOADED, "the account already has " + MAX_SUBSCRIBERS_PER_ACCOUNT + " sessions here");
        } else {
            startStreams(session, accountId, request);
        }
    }

    void onLimitReports(Session session, Frame frame) {
        boolean wasBlocked = !session.acceptsReports();
        session.setReportLimitBytes(frame.decode(new LimitReportsDecoder()).limitBytes());
        if (wasBlocked) {
            context.requestAllChannelPolls();
        }
    }

    /** Starts to check the timers of a slice of the sessions, and returns when the next slice is due. */
    long sweepSessions(long nowNanos) {
        if (nowNanos >= nextSweepNanos) {
            if (!isSweeping && !sweepOrder.isEmpty()) {
                isSweeping = true;
                new SweepSlice().addJob();
            }
            nextSweepNanos = nowNanos + SWEEP_PERIOD_NANOS / (1 + sweepOrder.size() / SWEEP_SLICE_SIZE);
        }
        return Math.min(heartbeats.poll(nowNanos), sweepOrder.isEmpty() ? Loop.NO_DEADLINE : nextSweepNanos);
    }

    void flushSessions(long nowNanos) {
        context.getWriteScheduler().flushSessions(nowNanos, closeHandler);
    }

    private boolean isNodeReady() {
        for (int shardId = 0; shardId < channels.size(); shardId++) {
            if (!channels.get(shardId).isEstablished()) {
                return false;
            }
        }
        return !context.getNode().getHealth().isWarmingUp();
    }

    /** An unknown name and a wrong secret get the same answer. Only the initial operator's secret is never outdated. */
    private void refuseCredentials(Session session, @Nullable Account account, ReferenceData referenceData) {
        if (context.getNode().isReferenceDataCurrent(referenceData)
                || referenceData.getInitialOperator().equals(account)) {
            context.getCounter("gateway_authentication_failures").increment();
            refuseLogon(session, account, Reason.AUTHENTICATION_FAILED, "the account or the secret is wrong");
        } else {
            refuseLogon(session, account, Reason.UNAVAILABLE, Rejection.STALE_REFERENCE_DATA.getDetail());
        }
    }

    private void refuseLogon(Session session, @Nullable Account account, Reason reason, String detail) {
        context.getAccessRecorder().recordRefusedLogon(session, account, reason, detail);
        session.logOut(reason, detail);
    }

    private void acceptLogon(Session session, Account account, int heartbeatIntervalMillis, int schemaVersion) {
        Rejection rejection =
                context.getMemoryLimit(ClientResource.CONNECTIONS).acquireUnit(context.getUsage(account.id()));
        if (rejection != null) {
            refuseLogon(session, account, rejection.getReason(), rejection.getDetail());
            return;
        }
        session.setAccount(account);
        context.getAccessRecorder().recordLogon(session, schemaVersion);
        session.setHeartbeatInterval(heartbeatIntervalMillis);
        session.recordInput(context.getNowNanos());
        Topology topology = context.getNode().getTopology();
        FrameWriter output = session.getOutput();
        // A client of schema version 4 that gets a slot waits for a message that no longer exists.
        int requestIdSlot = schemaVersion < LogonAcceptedDecoder.referenceTimestampSinceVersion()
                ? LogonAcceptedDecoder.requestIdSlotNullValue()
                : context.getNode().assignRequestIdSlot(account.id());
        output.endFrame(output.beginFrame(new LogonAcceptedEncoder())
                .protocolVersion(Protocol.VERSION)
                .accountId(account.id())
                .role(account.role())
                .nodeId(context.getNode().getNodeId())
                .siteCount((short) topology.getSiteCount())
                .shardCount((short) topology.getShardCount())
                .requestIdSlot((short) requestIdSlot)
                .referenceTimestamp(context.getNode().getClockGuard().readReferenceNanos())
                .otherSites(context.getNode().getOtherSiteAddresses()));
        session.sendRevocations(context.getNode().getKeyRevocations());
    }

    private int findUnreachableSites() {
        int siteMask = 0;
        for (ShardChannel channel : channels) {
            siteMask |= channel.getProgress().getUnreachableSiteMask();
        }
        return siteMask;
    }

    private void startStreams(Session session, int accountId, SubscribeReportsDecoder request) {
        Map<Integer, Cursor> cursorsByShard = new HashMap<>();
        for (SubscribeReportsDecoder.CursorsDecoder entry : request.cursors()) {
            MessageBounds.checkRowLength(
                    entry.actingBlockLength(), SubscribeReportsDecoder.CursorsDecoder.sbeBlockLength());
            Cursor cursor = Cursor.of(entry::cursor);
            checkEntry(entry.shard(), 0, cursor.hasNegativePosition());
            cursorsByShard.put((int) entry.shard(), cursor);
        }
        Cursor[] unconfirmedByShard = new Cursor[channels.size()];
        Arrays.setAll(unconfirmedByShard, _ -> new Cursor());
        for (SubscribeReportsDecoder.UnconfirmedDecoder entry : request.unconfirmed()) {
            MessageBounds.checkRowLength(
                    entry.actingBlockLength(), SubscribeReportsDecoder.UnconfirmedDecoder.sbeBlockLength());
            checkEntry(entry.shard(), entry.origin(), entry.position() < 0);
            unconfirmedByShard[entry.shard()].set(entry.origin(), entry.position());
        }
        session.setStartTimestamp(request.startTimestamp());
        session.subscribe(channels.size(), accountId, request.cancelOnDisconnectMillis());
        context.addSubscribedSession(session);
        context.spendRows((long) WorkBudget.ROWS_PER_STEP * channels.size());
        if (!cursorsByShard.isEmpty()) {
            context.getCounter("gateway_sessions_resumed").increment();
        }
        cursorsByShard.forEach((shardId, cursor) -> {
            session.advanceDeliveredCursor(shardId, cursor);
            session.setStreamReplaying(shardId);
        });
        for (int shardId = 0; shardId < channels.size(); shardId++) {
            channels.get(shardId).addSession(session, unconfirmedByShard[shardId]);
        }
        // Sessions that log on together must not all be sent their positions in the same sweep.
        long staggerNanos = ++subscriptionCount * SWEEP_PERIOD_NANOS % POSITIONS_INTERVAL_NANOS;
        session.setPositionsDeadlineNanos(context.getNowNanos() + staggerNanos);
    }

    private void checkEntry(int shardId, int origin, boolean hasNegativePosition) {
        if (shardId >= channels.size() || origin >= Protocol.MAX_SITE_COUNT || hasNegativePosition) {
            throw new MalformedFrameException("SubscribeReports has an invalid entry: shard=" + shardId + " origin="
                    + origin + " hasNegativePosition=" + hasNegativePosition);
        }
    }

    private void checkSession(Session session, long nowNanos) {
        session.checkActivity(nowNanos);
        if (!session.isAuthenticated()) {
            return;
        }
        session.refreshAccount();
        session.closeIfOverflowing();
        if (nowNanos >= session.getPositionsDeadlineNanos()) {
            session.setPositionsDeadlineNanos(nowNanos + POSITIONS_INTERVAL_NANOS);
            context.getBackgroundScheduler().spendRows(channels.size());
            long shardMask = 0;
            for (int shardId = 0; shardId < channels.size(); shardId++) {
                shardMask |= channels.get(shardId).getReports().advancePosition(session) ? 1L << shardId : 0;
            }
            if (shardMask != 0) {
                session.writePositions(session.getDeferredOutput(), context.getCodecs().streamPositions, shardMask);
            }
        }
    }

    private void removeSession(Session session) {
        context.getCounter("gateway_connections_closed").increment();
        books.removeSession(session);
        heartbeats.removeSession(session);
        if (session.isAuthenticated()) {
            context.getMemoryLimit(ClientResource.CONNECTIONS).addUnits(session.getUsage(), -1);
        }
        if (session.isSubscribed()) {
            context.removeSubscribedSession(session);
            channels.forEach(channel -> channel.removeSession(session));
        }
    }

    /** The next sessions in the order of the sweep. */
    private final class SweepSlice {
        private final boolean nodeReady = isNodeReady();
        private final int unreachableSiteMask = findUnreachableSites();
        private final List<KeyRevocation> revocations = context.getNode().getKeyRevocations();
        private int drainBudget = context.getNode().getHealth().isDraining() ? MAX_DRAINED_PER_SLICE : 0;
        private int remainingCount = Math.min(sweepOrder.size(), SWEEP_SLICE_SIZE);

        void addJob() {
            context.getBackgroundScheduler().addJob(GatewayContext.LOOP_OWNER_ID, this::runJob);
        }

        private void runJob() {
            long nowNanos = context.getNowNanos();
            int count = Math.min(remainingCount, SESSIONS_PER_SWEEP_JOB);
            remainingCount -= count;
            context.getBackgroundScheduler().spendRows((long) WorkBudget.ROWS_PER_STEP * count);
            for (; count > 0; count--) {
                sweepSession(sweepOrder.remove(), nowNanos);
            }
            isSweeping = remainingCount > 0;
            if (isSweeping) {
                addJob();
            }
        }

        private void sweepSession(Session session, long nowNanos) {
            if (drainBudget > 0 && session.isAuthenticated() && !session.readsAllAccounts()) {
                drainBudget--;
                session.logOut(Reason.SHUTTING_DOWN, DRAINING_DETAIL);
            }
            if (nodeReady) {
                session.sendReadiness();
            }
            if (!session.isClosed()) {
                session.sendUnreachableSites(unreachableSiteMask);
                session.sendRevocations(revocations);
                checkSession(session, nowNanos);
                sweepOrder.add(session);
            }
        }
    }
}
