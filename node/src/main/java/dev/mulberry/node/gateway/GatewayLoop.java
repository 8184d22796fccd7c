package dev.mulberry.node.gateway;

import dev.mulberry.node.access.AccessLog;
import dev.mulberry.node.control.OperatorRelay;
import dev.mulberry.node.feed.BatchReader;
import dev.mulberry.node.feed.codec.FeedBatchDecoder;
import dev.mulberry.node.feed.codec.QueryResultDecoder;
import dev.mulberry.node.feed.codec.SubscriptionEndedDecoder;
import dev.mulberry.node.replica.codec.LeaderAnnouncementDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccessLogQueryDecoder;
import dev.mulberry.protocol.AmendDecoder;
import dev.mulberry.protocol.BookQueryDecoder;
import dev.mulberry.protocol.BustFillDecoder;
import dev.mulberry.protocol.CancelDecoder;
import dev.mulberry.protocol.DigestQueryDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.HistoryQueryDecoder;
import dev.mulberry.protocol.InstrumentQueryDecoder;
import dev.mulberry.protocol.LimitReportsDecoder;
import dev.mulberry.protocol.LogQueryDecoder;
import dev.mulberry.protocol.LogonDecoder;
import dev.mulberry.protocol.LogoutDecoder;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MassCancelDecoder;
import dev.mulberry.protocol.OpenRequestQueryDecoder;
import dev.mulberry.protocol.OperatorCancelDecoder;
import dev.mulberry.protocol.OperatorRequestDecoder;
import dev.mulberry.protocol.OrderDecoder;
import dev.mulberry.protocol.PendingSitesQueryDecoder;
import dev.mulberry.protocol.PostDecoder;
import dev.mulberry.protocol.QuotaQueryDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestHistoryQueryDecoder;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import dev.mulberry.protocol.RequestStatusQueryDecoder;
import dev.mulberry.protocol.SelectShardsDecoder;
import dev.mulberry.protocol.ShardLeadersQueryDecoder;
import dev.mulberry.protocol.SubscribeReportsDecoder;
import dev.mulberry.protocol.TradeQueryDecoder;
import dev.mulberry.protocol.UnsubscribeDecoder;
import dev.mulberry.protocol.WithdrawRequestDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One gateway loop: it owns some of a node's client connections and one {@link ShardChannel} per shard.
 *
 * <p>An order passes through {@link RequestHandler} and a {@link CommandQueue} to its shard's leader. Its events return
 * in the feed, and {@link ReportDispatcher} writes them to the session. Each poll sends at most one message per shard
 * and makes one write per session. The gateway holds nothing durable: when it fails, clients resume elsewhere by
 * cursor.
 */
public final class GatewayLoop implements ClientAcceptor {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayLoop.class);

    private final List<ShardChannel> channels = new ArrayList<>();
    private final BatchReader reader = new BatchReader();
    private final FeedBatchDecoder feedBatch = new FeedBatchDecoder();
    private final LeaderAnnouncementDecoder announcement = new LeaderAnnouncementDecoder();
    private final LoopContext loop;
    private final GatewayContext context;
    private final AccessRecorder access;
    private final QueryRouter queryRouter;
    private final BookSubscriptions books;
    private final HeartbeatResponder heartbeats;
    private final SessionRegistry sessions;
    private final RequestHandler requests;
    private final QueryHandler queries;
    private final OperatorRelay operatorRelay;
    private final BooleanSupplier partialReachability = this::reachesOnlySomeNodes;
    private long channelDeadlineNanos;

    public GatewayLoop(NodeContext node, LoopContext loop, AccessLog accessLog) {
        this.loop = loop;
        context = new GatewayContext(node, loop, accessLog);
        access = context.getAccessRecorder();
        queryRouter = new QueryRouter(context, channels);
        SessionQueries sessionQueries = new SessionQueries(context, channels, queryRouter);
        for (int shardId = 0; shardId < node.getTopology().getShardCount(); shardId++) {
            channels.add(new ShardChannel(context, shardId, sessionQueries));
        }
        books = new BookSubscriptions(context, channels, queryRouter);
        heartbeats = new HeartbeatResponder(context, channels);
        sessions = new SessionRegistry(context, channels, books, heartbeats);
        requests = new RequestHandler(context, channels);
        queries = new QueryHandler(context, channels, sessionQueries, books);
        operatorRelay = new OperatorRelay(node, loop);
    }

    @Override
    public ClientConnectionListener acceptConnection(ClientConnection connection) {
        Session session = sessions.openSession(connection);
        return new SessionInput(
                context, heartbeats, session, connection, access.getSharedFrame(), new FrameDispatcher(session));
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        int schemaId = MessageHeaders.getSchemaId(buffer, offset, length);
        if (schemaId == operatorRelay.getSchemaId()) {
            operatorRelay.onMessage(source, destination, buffer, offset, length);
        } else if (Address.getRole(source) == LoopRole.GATEWAY && schemaId == FeedBatchDecoder.SCHEMA_ID) {
            try {
                context.getRouter().onGatewayMessage(source, buffer, offset, length, channels, this::onShardMessage);
            } catch (MalformedFrameException e) {
                LOGGER.warn("Malformed message from {}", Address.formatAddress(source), e);
            }
        } else if (Address.getRole(source) == LoopRole.SHARD
                && Address.getIndex(source) < channels.size()
                && !context.getRouter().forwardFromLeader(source, destination, buffer, offset, length)) {
            onShardMessage(source, buffer, offset, length);
        }
    }

    private void onShardMessage(int source, DirectBuffer buffer, int offset, int length) {
        int schemaId = MessageHeaders.getSchemaId(buffer, offset, length);
        ShardChannel channel = channels.get(Address.getIndex(source));
        // An announcement is no answer: it also reaches a node that cannot send.
        if (schemaId == FeedBatchDecoder.SCHEMA_ID
                && Address.getNodeId(source) != context.getNode().getNodeId()) {
            heartbeats.onPeerMessage();
        }
        try {
            if (schemaId == FeedBatchDecoder.SCHEMA_ID) {
                onFeedMessage(channel, reader.openBatch(buffer, offset, length));
            } else if (schemaId == LeaderAnnouncementDecoder.SCHEMA_ID
                    && reader.openBatch(buffer, offset, length) == LeaderAnnouncementDecoder.TEMPLATE_ID) {
                channel.onLeaderAnnounced(
                        Address.getNodeId(source), reader.decode(announcement).term());
            }
        } catch (MalformedFrameException e) {
            channel.onMalformedMessage(e);
        }
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        if (NodeId.getSite(nodeId) == context.getNode().getSite()) {
            context.getBackgroundScheduler().beginFailover();
        }
        channels.forEach(channel -> channel.onPeerDisconnected(nodeId));
    }

    @Override
    public long poll() {
        context.runWaitingJobs();
        long nowNanos = context.getNowNanos();
        long deadlineNanos = Math.min(operatorRelay.poll(), sessions.sweepSessions(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, books.poll(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, queryRouter.poll(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, context.getRouter().poll(nowNanos, channels));
        // Commands go first, because each write to a client takes microseconds.

        if (nowNanos >= context.getPacer().getNextBatchNanos()) {
            pollChannels(nowNanos);
        }
        context.getWriteScheduler()
                .updatePressure(loop.getLoadPressure(), context.getPacer().getNetworkPressure(), nowNanos);
        sessions.flushSessions(nowNanos);
        if (context.getBackgroundScheduler().hasJobs()) {
            loop.getTransport().flush();
        }
        deadlineNanos = Math.min(deadlineNanos, context.getBackgroundScheduler().poll());
        long sendNanos = context.hasChannelsToPoll() ? nowNanos : channelDeadlineNanos;
        deadlineNanos =
                Math.min(deadlineNanos, Math.max(sendNanos, context.getPacer().getNextBatchNanos()));
        deadlineNanos = Math.min(deadlineNanos, context.getWriteScheduler().getDeadlineNanos(nowNanos));
        return context.getScheduler().hasJobs() ? nowNanos : deadlineNanos;
    }

    private void pollChannels(long nowNanos) {

        if (nowNanos >= channelDeadlineNanos) {
            channelDeadlineNanos = NO_DEADLINE;
            context.requestAllChannelPolls();
        }
        for (long shardMask = context.takeChannelsToPoll(); shardMask != 0; shardMask &= shardMask - 1) {
            ShardChannel channel = channels.get(Long.numberOfTrailingZeros(shardMask));
            channelDeadlineNanos = Math.min(channelDeadlineNanos, channel.poll(nowNanos, partialReachability));
        }
    }

    /**
     * If leaders on every node answer, a shard's silence is not this node's fault, and moving its sessions only adds
     * load.
     */
    private boolean reachesOnlySomeNodes() {
        long reachedCount = channels.stream()
                .filter(ShardChannel::isEstablished)
                .mapToInt(channel -> Address.getNodeId(channel.getLeaderAddress()))
                .distinct()
                .count();
        NodeContext node = context.getNode();
        return reachedCount > 0
                && reachedCount < node.getTopology().getNodeIds(node.getSite()).size();
    }

    private void onFeedMessage(ShardChannel channel, int templateId) {
        switch (templateId) {
            case FeedBatchDecoder.TEMPLATE_ID -> channel.onFeedBatch(reader.decode(feedBatch), reader);
            case SubscriptionEndedDecoder.TEMPLATE_ID ->
                channel.onSubscriptionEnded(
                        reader.decode(new SubscriptionEndedDecoder()).subscriptionId());
            case QueryResultDecoder.TEMPLATE_ID ->
                queryRouter.onResult(reader.decode(new QueryResultDecoder()), reader);
            default -> {
                // A message of a newer schema version.
            }
        }
    }

    /** Passes one connection's messages to their handlers. Nothing but a logon is handled before authentication. */
    private final class FrameDispatcher implements FrameReader.Handler {
        private final Session session;
        private final OperatorRequests operatorRequests;

        FrameDispatcher(Session session) {
            this.session = session;
            operatorRequests = new OperatorRequests(session, operatorRelay);
        }

        @Override
        public void onFrame(Frame frame) {
            session.closeIfOverflowing();
            if (session.isClosed()) {
                return;
            }
            if (session.isAuthenticated()) {
                access.setDispatchingSession(session);
                try {
                    dispatchFrame(frame);
                } finally {
                    access.setDispatchingSession(null);
                }
            } else if (frame.getTemplateId() == LogonDecoder.TEMPLATE_ID) {
                sessions.onLogon(session, frame);
            } else {
                session.logOut(Reason.PROTOCOL_VIOLATION, "the first message must be Logon");
            }
        }

        private void dispatchFrame(Frame frame) {
            switch (frame.getTemplateId()) {
                case OrderDecoder.TEMPLATE_ID -> requests.onOrder(session, frame);
                case AmendDecoder.TEMPLATE_ID -> requests.onAmend(session, frame);
                case PostDecoder.TEMPLATE_ID -> requests.onPost(session, frame);
                case CancelDecoder.TEMPLATE_ID -> requests.onCancel(session, frame);
                case MassCancelDecoder.TEMPLATE_ID -> requests.onMassCancel(session, frame);
                case WithdrawRequestDecoder.TEMPLATE_ID -> requests.onWithdrawRequest(session, frame);
                case HeartbeatDecoder.TEMPLATE_ID -> heartbeats.onHeartbeat(session, frame);
                case SelectShardsDecoder.TEMPLATE_ID -> sessions.onSelectShards(session, frame);
                case SubscribeReportsDecoder.TEMPLATE_ID -> sessions.onSubscribeReports(session, frame);
                case LimitReportsDecoder.TEMPLATE_ID -> sessions.onLimitReports(session, frame);
                case LogoutDecoder.TEMPLATE_ID -> session.close();
                case LogonDecoder.TEMPLATE_ID -> session.logOut(Reason.PROTOCOL_VIOLATION, "the session is logged on");
                case ShardLeadersQueryDecoder.TEMPLATE_ID -> queries.onShardLeadersQuery(session, frame);
                case InstrumentQueryDecoder.TEMPLATE_ID -> queries.onInstrumentQuery(session, frame);
                case RequestIdQueryDecoder.TEMPLATE_ID -> queries.onRequestIdQuery(session, frame);
                case RequestStatusQueryDecoder.TEMPLATE_ID -> queries.onRequestStatusQuery(session, frame);
                case BookQueryDecoder.TEMPLATE_ID -> queries.onBookQuery(session, frame);
                case UnsubscribeDecoder.TEMPLATE_ID -> queries.onUnsubscribe(session, frame);
                case PendingSitesQueryDecoder.TEMPLATE_ID -> queries.onPendingSitesQuery(session, frame);
                case QuotaQueryDecoder.TEMPLATE_ID -> queries.onQuotaQuery(session, frame);
                case HistoryQueryDecoder.TEMPLATE_ID -> queries.onHistoryQuery(session, frame);
                case DigestQueryDecoder.TEMPLATE_ID -> queries.onDigestQuery(session, frame);
                case LogQueryDecoder.TEMPLATE_ID -> queries.onLogQuery(session, frame);
                case TradeQueryDecoder.TEMPLATE_ID -> queries.onTradeQuery(session, frame);
                case OpenRequestQueryDecoder.TEMPLATE_ID -> queries.onOpenRequestQuery(session, frame);
                case OperatorCancelDecoder.TEMPLATE_ID -> queries.onOperatorCancel(session, frame);
                case RequestHistoryQueryDecoder.TEMPLATE_ID -> queries.onRequestHistoryQuery(session, frame);
                case BustFillDecoder.TEMPLATE_ID -> queries.onBustFill(session, frame);
                case AccessLogQueryDecoder.TEMPLATE_ID -> access.onAccessLogQuery(session, frame);
                case OperatorRequestDecoder.TEMPLATE_ID -> operatorRequests.onChunk(frame);
                default -> {
                    // A message of a newer schema version.
                }
            }
        }
    }
}
