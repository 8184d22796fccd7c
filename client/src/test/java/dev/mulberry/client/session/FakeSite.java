package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.BookQueryDecoder;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.CancelDecoder;
import dev.mulberry.protocol.DigestQueryDecoder;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.HeartbeatEncoder;
import dev.mulberry.protocol.HistoryQueryDecoder;
import dev.mulberry.protocol.LimitReportsDecoder;
import dev.mulberry.protocol.LogonAcceptedEncoder;
import dev.mulberry.protocol.LogonDecoder;
import dev.mulberry.protocol.LogoutEncoder;
import dev.mulberry.protocol.MassCancelDecoder;
import dev.mulberry.protocol.MessageHeaderEncoder;
import dev.mulberry.protocol.OrderDecoder;
import dev.mulberry.protocol.PostDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import dev.mulberry.protocol.RequestIdStatusEncoder;
import dev.mulberry.protocol.RequestRejectedEncoder;
import dev.mulberry.protocol.RequestStatusQueryDecoder;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.StreamPositionsEncoder;
import dev.mulberry.protocol.SubscribeReportsDecoder;
import dev.mulberry.protocol.WithdrawRequestDecoder;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A scripted site. Its nodes answer logons, heartbeats and the messages about request ids; a test sends everything
 * else.
 */
final class FakeSite implements Connector {
    enum NodeState {
        RUNNING,
        PAUSED,
        DOWN,
        REFUSING
    }

    static final int SHARD = 1;

    final List<FakeConnection> connections = new ArrayList<>();
    final NodeState[] nodeStates = {NodeState.RUNNING, NodeState.RUNNING, NodeState.RUNNING};
    final Map<String, FakeSite> otherSites = new LinkedHashMap<>();

    /** Each sets the fields of a report that repeat the arguments of a received request. */
    private final Map<Long, Consumer<ExecutionReportEncoder>> argumentWritersById = new HashMap<>();

    int site;
    int nodeCount = nodeStates.length;
    boolean startsStreams = true;

    int schemaVersion = MessageHeaderEncoder.SCHEMA_VERSION;

    /** Reference time minus the session's monotonic time, or 0 if the nodes have no reference time. */
    long referenceOffsetNanos;

    /** The requests that {@code RequestIdQuery} finds. */
    final Set<Long> loggedIds = new HashSet<>();

    /** If set, receives the id of each {@code RequestIdQuery}, which then gets no other answer. */
    LongConsumer requestIdQueryHandler;

    FakeSite(int site) {
        this.site = site;
    }

    @Override
    public int getNodeCount() {
        return nodeCount;
    }

    @Override
    public Connection openConnection(int nodeIndex, Listener listener) {
        FakeConnection connection = new FakeConnection(nodeIndex, listener);
        connections.add(connection);
        return connection;
    }

    @Override
    public Connector withAddresses(List<InetSocketAddress> addresses) {
        return otherSites.get(addresses.get(0).getHostString());
    }

    /** Returns the only open connection that has subscribed to reports. */
    FakeConnection getActive() {
        List<FakeConnection> active = connections.stream()
                .filter(connection -> connection.subscribed && !connection.closed)
                .toList();
        assertThat(active).hasSize(1);
        return active.get(0);
    }

    void setActiveNodeState(NodeState state) {
        nodeStates[getActive().nodeIndex] = state;
    }

    void deliverMessages() {
        List.copyOf(connections).forEach(FakeConnection::deliverMessages);
        otherSites.values().forEach(FakeSite::deliverMessages);
    }

    final class FakeConnection implements Connection {
        final int nodeIndex;
        final Listener listener;
        final FrameWriter output = new FrameWriter();
        final List<Long> withdrawnIds = new ArrayList<>();
        final List<Long> idsWithdrawnAtAllSites = new ArrayList<>();
        final List<Long> massCancelAgesMillis = new ArrayList<>();
        final List<Long> senderIds = new ArrayList<>();
        final List<Integer> senderTags = new ArrayList<>();
        final List<Long> expiryTimestamps = new ArrayList<>();
        final List<BooleanType> resendFlags = new ArrayList<>();
        final List<Long> requestIds = new ArrayList<>();
        final List<Integer> templateIds = new ArrayList<>();
        final List<Long> unconfirmedPositions = new ArrayList<>();
        final List<Long> reportLimits = new ArrayList<>();
        Cursor resumeCursor;
        Cursor lastOrderCursor;
        long lastQueryId;
        long lastDigestTimestamp;
        boolean subscribed;
        boolean closed;

        /** The number of delivery steps that this connection skips, as while TCP waits to retransmit a lost segment. */
        int stalledStepCount;

        /** While set, the node receives nothing from this connection, but its output still arrives. */
        boolean inputStalled;

        private final FrameWriter input = new FrameWriter();
        private boolean connected;

        FakeConnection(int nodeIndex, Listener listener) {
            this.nodeIndex = nodeIndex;
            this.listener = listener;
        }

        @Override
        public void write(DirectBuffer buffer, int offset, int length) {
            input.appendFrames(buffer, offset, length);
        }

        @Override
        public void close() {
            closed = true;
        }

        @Override
        public void closeAfterPeer() {
            deliverMessages();
            close();
        }

        <T extends MessageEncoderFlyweight> void sendMessage(T encoder, Consumer<T> fields) {
            fields.accept(output.beginFrame(encoder));
            output.endFrame(encoder);
        }

        /** Sends a final fill from site a, which {@code changes} may turn into any other report. */
        void sendReport(long requestId, long position, Consumer<ExecutionReportEncoder> changes) {
            sendMessage(new ExecutionReportEncoder(), report -> {
                report.shard((short) SHARD)
                        .position(position)
                        .timestamp(position)
                        .requestId(requestId)
                        .instrumentId(SessionFixture.BOND.id())
                        .reportType(ReportType.FILL)
                        .flags()
                        .terminal(true);
                argumentWritersById.getOrDefault(requestId, unused -> {}).accept(report);
                changes.accept(report);
                report.counterpartyFirm("");
            });
        }

        void sendFill(long requestId, long position) {
            sendReport(requestId, position, report -> {});
        }

        void sendRejection(long requestId, Reason reason) {
            sendRejection(requestId, reason, EarlierCopy.NOT_CHECKED);
        }

        void sendRejection(long requestId, Reason reason, EarlierCopy earlierCopy) {
            sendMessage(
                    new RequestRejectedEncoder(),
                    rejected -> rejected.requestId(requestId)
                            .reason(reason)
                            .earlierCopy(earlierCopy)
                            .detail(""));
        }

        void sendStreamPosition(long position) {
            sendMessage(
                    new StreamPositionsEncoder(),
                    positions -> positions
                            .cursorsCount(1)
                            .next()
                            .shard((short) SHARD)
                            .putCursor(position, 0, 0));
        }

        private void deliverMessages() {
            if (closed || stalledStepCount-- > 0 || nodeStates[nodeIndex] == NodeState.PAUSED) {
                return;
            }
            if (nodeStates[nodeIndex] == NodeState.DOWN) {
                listener.onClosed(new MulberryException(Reason.UNAVAILABLE, "connection refused"));
                return;
            }
            if (!connected) {
                connected = true;
                listener.onConnected();
            }
            if (!inputStalled) {
                new FrameReader().read(input.getBuffer(), 0, input.getLength(), this::handleFrame);
                input.clear();
            }
            if (output.getLength() > 0) {
                FrameWriter frames = schemaVersion < MessageHeaderEncoder.SCHEMA_VERSION
                        ? OlderSchema.convertFrames(output, schemaVersion)
                        : output;
                listener.onBytes(frames.getBuffer(), 0, frames.getLength());
                output.clear();
            }
        }

        private void handleFrame(Frame frame) {
            templateIds.add(frame.getTemplateId());
            switch (frame.getTemplateId()) {
                case LogonDecoder.TEMPLATE_ID -> answerLogon();
                case HeartbeatDecoder.TEMPLATE_ID -> {
                    long sentNanos = frame.decode(new HeartbeatDecoder()).sequence();
                    sendMessage(
                            new HeartbeatEncoder(),
                            echo -> echo.sequence(sentNanos)
                                    .referenceTimestamp(
                                            referenceOffsetNanos == 0
                                                    ? Protocol.NO_TIMESTAMP
                                                    : sentNanos + referenceOffsetNanos));
                }
                case SubscribeReportsDecoder.TEMPLATE_ID -> {
                    SubscribeReportsDecoder subscription = frame.decode(new SubscribeReportsDecoder());
                    subscribed = true;
                    if (startsStreams) {
                        sendStreamPosition(0);
                    }
                    subscription.cursors().forEach(row -> resumeCursor = ShardQuery.readCursor(row::cursor));
                    subscription.unconfirmed().forEach(row -> unconfirmedPositions.add(row.position()));
                }
                case OrderDecoder.TEMPLATE_ID -> {
                    OrderDecoder order = frame.decode(new OrderDecoder());
                    requestIds.add(order.requestId());
                    senderTags.add(order.senderTag());
                    expiryTimestamps.add(order.expiryTimestamp());
                    resendFlags.add(order.resend());
                    Side side = order.side();
                    long price = order.price();
                    long quantity = order.quantity();
                    argumentWritersById.put(
                            order.requestId(),
                            report -> report.side(side).price(price).remainingQuantity(quantity));
                    lastOrderCursor = ShardQuery.readCursor(order::cursor);
                }
                case PostDecoder.TEMPLATE_ID -> {
                    PostDecoder post = frame.decode(new PostDecoder());
                    Side side = post.side();
                    long price = post.price();
                    long quantity = post.quantity();
                    argumentWritersById.put(
                            post.requestId(),
                            report -> report.side(side).price(price).quantity(quantity));
                }
                case CancelDecoder.TEMPLATE_ID -> {
                    CancelDecoder cancel = frame.decode(new CancelDecoder());
                    requestIds.add(cancel.requestId());
                    long targetRequestId = cancel.targetRequestId();
                    argumentWritersById.put(cancel.requestId(), report -> report.targetRequestId(targetRequestId));
                }
                case MassCancelDecoder.TEMPLATE_ID -> {
                    MassCancelDecoder massCancel = frame.decode(new MassCancelDecoder());
                    requestIds.add(massCancel.requestId());
                    massCancelAgesMillis.add(massCancel.ageMillis());
                    senderIds.add(massCancel.senderId());
                }
                case WithdrawRequestDecoder.TEMPLATE_ID -> {
                    WithdrawRequestDecoder withdrawal = frame.decode(new WithdrawRequestDecoder());
                    withdrawnIds.add(withdrawal.targetRequestId());
                    if (withdrawal.atAllSitesRaw() != 0) {
                        idsWithdrawnAtAllSites.add(withdrawal.targetRequestId());
                    }
                }
                case LimitReportsDecoder.TEMPLATE_ID ->
                    reportLimits.add(frame.decode(new LimitReportsDecoder()).limitBytes());
                case RequestIdQueryDecoder.TEMPLATE_ID -> {
                    RequestIdQueryDecoder query = frame.decode(new RequestIdQueryDecoder());
                    if (requestIdQueryHandler != null) {
                        requestIdQueryHandler.accept(query.queryId());
                        return;
                    }
                    sendMessage(
                            new RequestIdStatusEncoder(),
                            status -> status.queryId(query.queryId())
                                    .mayHaveRun(Protocol.encodeBoolean(loggedIds.contains(query.requestId())))
                                    .highestRequestId(loggedIds.stream().reduce(0L, Math::max)));
                }
                case BookQueryDecoder.TEMPLATE_ID ->
                    lastQueryId = frame.decode(new BookQueryDecoder()).queryId();
                case RequestStatusQueryDecoder.TEMPLATE_ID ->
                    lastQueryId = frame.decode(new RequestStatusQueryDecoder()).queryId();
                case HistoryQueryDecoder.TEMPLATE_ID ->
                    lastQueryId = frame.decode(new HistoryQueryDecoder()).queryId();
                case DigestQueryDecoder.TEMPLATE_ID -> {
                    DigestQueryDecoder query = frame.decode(new DigestQueryDecoder());
                    lastQueryId = query.queryId();
                    lastDigestTimestamp = query.throughTimestamp();
                }
                default -> {}
            }
        }

        private void answerLogon() {
            if (nodeStates[nodeIndex] == NodeState.REFUSING) {
                sendMessage(
                        new LogoutEncoder(),
                        logout -> logout.reason(Reason.AUTHENTICATION_FAILED).detail(""));
            } else {
                sendMessage(
                        new LogonAcceptedEncoder(),
                        accepted -> accepted.role(AccountRole.TRADER)
                                .nodeId(site * 256 + nodeIndex + 1)
                                .referenceTimestamp(referenceOffsetNanos)
                                .siteCount((short) 3)
                                .shardCount((short) 2)
                                .otherSites(otherSites.keySet().stream()
                                        .map(host -> host + ":7400")
                                        .collect(Collectors.joining(";"))));
            }
        }
    }
}
