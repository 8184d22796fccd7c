package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.BookQueryEncoder;
import dev.mulberry.protocol.CancelEncoder;
import dev.mulberry.protocol.ConfirmationDecoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.KeyRevokedDecoder;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.LogonAcceptedDecoder;
import dev.mulberry.protocol.LogonEncoder;
import dev.mulberry.protocol.LogoutDecoder;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.OrderEncoder;
import dev.mulberry.protocol.PostEncoder;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QueryRejectedDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestRejectedDecoder;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.StreamPositionsDecoder;
import dev.mulberry.protocol.SubscribeReportsEncoder;
import dev.mulberry.protocol.TimeInForce;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Speaks the raw protocol and records every answer. Unlike the client library, it hides no gap and no repeat. */
final class FakeClient implements ClientConnection {
    static final long PRICE = 100 * Prices.SCALE;

    record Report(
            int shard, int origin, long position, ReportType type, int accountId, long requestId, long quantity) {}

    final List<Report> reports = new ArrayList<>();
    final List<Report> repeatedReports = new ArrayList<>();
    /** The reasons of rejected requests and queries, and of a logout. */
    final List<Reason> reasons = new ArrayList<>();

    final List<String> revokedKeyHashes = new ArrayList<>();
    final List<String> details = new ArrayList<>();
    /** The cursor that requests and queries carry. */
    Cursor requestCursor = new Cursor();

    UnaryOperator<byte[]> outputFilter = UnaryOperator.identity();
    boolean reading = true;
    boolean unreadInput;
    boolean inputPaused;
    boolean closed;
    int writeCount;

    private final ByteArrayOutputStream input = new ByteArrayOutputStream();
    private final Map<Integer, Cursor> deliveredByShard = new TreeMap<>();
    private final List<Report> unconfirmedFills = new ArrayList<>();
    private final AllocationMeter meter;
    private final ClientConnectionListener gateway;
    private int site;
    private long unreadBytes;

    FakeClient(AllocationMeter meter, ClientAcceptor acceptor) {
        this.meter = meter;
        gateway = acceptor.acceptConnection(this);
    }

    <T extends MessageEncoderFlyweight> FakeClient sendMessage(T encoder, Consumer<T> fields) {
        FrameWriter writer = new FrameWriter();
        fields.accept(writer.beginFrame(encoder));
        if (encoder instanceof OrderEncoder order && order.encodedLength() == OrderEncoder.BLOCK_LENGTH) {
            order.clientOrderId("").clientAccount("").parties("");
        } else if (encoder instanceof PostEncoder post && post.encodedLength() == PostEncoder.BLOCK_LENGTH) {
            post.clientOrderId("").clientAccount("").parties("");
        }
        writer.endFrame(encoder);
        sendBytes(outputFilter.apply(FakeVenue.copyBytes(writer.getBuffer(), 0, writer.getLength())));
        return this;
    }

    /** Delivers everything that {@code messages} sends as one read. */
    void sendTogether(Runnable messages) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        outputFilter = message -> {
            bytes.writeBytes(message);
            return null;
        };
        messages.run();
        outputFilter = UnaryOperator.identity();
        sendBytes(bytes.toByteArray());
    }

    void sendBytes(byte[] bytes) {
        if (bytes == null) {
            return;
        }
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        meter.measureCall(() -> gateway.onBytesReceived(buffer, 0, bytes.length));
    }

    FakeClient logOn(String account, String secret) {
        return sendMessage(
                new LogonEncoder(),
                logon -> logon.protocolVersion(Protocol.VERSION)
                        .heartbeatIntervalMillis(5000)
                        .account(account)
                        .secret(secret));
    }

    /** Takes over the cursors and unconfirmed fills of an earlier connection, and subscribes with them. */
    FakeClient resumeFrom(FakeClient previous) {
        previous.deliveredByShard.forEach((shard, cursor) -> deliveredByShard.put(shard, cursor.copy()));
        unconfirmedFills.addAll(previous.unconfirmedFills);
        return subscribe(0, false);
    }

    FakeClient subscribeFromStart() {
        IntStream.range(0, FakeVenue.SHARD_COUNT).forEach(shard -> deliveredByShard.put(shard, new Cursor()));
        return subscribe(0, false);
    }

    FakeClient subscribe(int cancelOnDisconnectMillis, boolean dropCopy) {
        return sendMessage(new SubscribeReportsEncoder(), request -> {
            request.cancelOnDisconnectMillis(cancelOnDisconnectMillis).dropCopy(Protocol.encodeBoolean(dropCopy));
            SubscribeReportsEncoder.CursorsEncoder cursors = request.cursorsCount(deliveredByShard.size());
            deliveredByShard.forEach(
                    (shard, cursor) -> cursor.writeTo(cursors.next().shard(shard.shortValue())::putCursor));
            SubscribeReportsEncoder.UnconfirmedEncoder fills = request.unconfirmedCount(unconfirmedFills.size());
            unconfirmedFills.forEach(fill -> fills.next()
                    .shard((short) fill.shard())
                    .origin((short) fill.origin())
                    .position(fill.position()));
        });
    }

    void post(long requestId, int instrumentId, long quantity) {
        sendMessage(
                new PostEncoder(),
                post -> post.requestId(requestId)
                        .instrumentId(instrumentId)
                        .side(Side.SELL)
                        .price(PRICE)
                        .quantity(quantity));
    }

    void buy(long requestId, int instrumentId, long quantity) {
        sendOrder(requestId, order -> order.instrumentId(instrumentId).quantity(quantity));
    }

    /** Sends a valid order for one unit of instrument 0, after {@code change} has modified it. */
    void sendOrder(long requestId, Consumer<OrderEncoder> change) {
        sendMessage(new OrderEncoder(), order -> {
            requestCursor.writeTo(order::putCursor);
            change.accept(order.requestId(requestId)
                    .side(Side.BUY)
                    .timeInForce(TimeInForce.IOC)
                    .price(PRICE)
                    .quantity(1));
        });
    }

    void cancel(long requestId, int instrumentId, long targetRequestId) {
        sendMessage(
                new CancelEncoder(),
                cancel -> requestCursor.writeTo(
                        cancel.requestId(requestId).instrumentId(instrumentId).targetRequestId(targetRequestId)
                                ::putCursor));
    }

    void cancelAll(long requestId) {
        sendMessage(
                new MassCancelEncoder(),
                request -> request.requestId(requestId).instrumentId(Protocol.ALL_INSTRUMENTS));
    }

    void queryBook(int instrumentId, int updateIntervalMillis) {
        sendMessage(
                new BookQueryEncoder(),
                query -> requestCursor.writeTo(
                        query.queryId(7).instrumentId(instrumentId).depth(5).updateIntervalMillis(updateIntervalMillis)
                                ::putCursor));
    }

    void disconnect() {
        closed = true;
        gateway.onClosed();
    }

    Cursor getCursor(int shard) {
        return deliveredByShard.get(shard).copy();
    }

    List<ReportType> getReportTypes() {
        return reports.stream().map(Report::type).toList();
    }

    List<Report> getUnconfirmedFills() {
        return unconfirmedFills;
    }

    /** Maps every received message of the decoder's type. */
    <D extends MessageDecoderFlyweight, T> List<T> mapMessages(D decoder, Function<D, T> mapper) {
        List<T> values = new ArrayList<>();
        new FrameReader().read(new UnsafeBuffer(input.toByteArray()), 0, input.size(), frame -> {
            if (frame.getTemplateId() == decoder.sbeTemplateId()) {
                values.add(mapper.apply(frame.decode(decoder)));
            }
        });
        return values;
    }

    List<Integer> getTemplateIds() {
        List<Integer> ids = new ArrayList<>();
        new FrameReader()
                .read(new UnsafeBuffer(input.toByteArray()), 0, input.size(), frame -> ids.add(frame.getTemplateId()));
        return ids;
    }

    void clearMessages() {
        input.reset();
    }

    @Override
    public void send(DirectBuffer buffer, int offset, int length) {
        if (!closed) {
            meter.pauseCounting();
            writeCount++;
            unreadBytes = reading ? 0 : unreadBytes + length;
            input.writeBytes(FakeVenue.copyBytes(buffer, offset, length));
            new FrameReader().read(buffer, offset, length, this::onFrame);
            meter.resumeCounting();
        }
    }

    @Override
    public long getUnsentBytes() {
        return reading ? 0 : unreadBytes;
    }

    @Override
    public boolean hasUnreadInput() {
        return unreadInput;
    }

    @Override
    public void setInputPaused(boolean paused) {
        inputPaused = paused;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void onFrame(Frame frame) {
        switch (frame.getTemplateId()) {
            case LogonAcceptedDecoder.TEMPLATE_ID ->
                site = NodeId.getSite(frame.decode(new LogonAcceptedDecoder()).nodeId());
            case KeyRevokedDecoder.TEMPLATE_ID ->
                revokedKeyHashes.add(frame.decode(new KeyRevokedDecoder()).keyHash());
            case ExecutionReportDecoder.TEMPLATE_ID -> onReport(frame.decode(new ExecutionReportDecoder()));
            case StreamPositionsDecoder.TEMPLATE_ID ->
                frame.decode(new StreamPositionsDecoder())
                        .cursors()
                        .forEach(entry -> deliveredByShard.merge(
                                (int) entry.shard(), Cursor.of(entry::cursor), Cursor::advanceTo));
            case ConfirmationDecoder.TEMPLATE_ID -> {
                ConfirmationDecoder confirmed = frame.decode(new ConfirmationDecoder());
                unconfirmedFills.removeIf(fill -> fill.shard() == confirmed.shard()
                        && fill.origin() == confirmed.origin()
                        && fill.position() <= confirmed.position());
            }
            case RequestRejectedDecoder.TEMPLATE_ID -> {
                RequestRejectedDecoder rejected = frame.decode(new RequestRejectedDecoder());
                recordFailure(rejected.reason(), rejected.detail());
            }
            case QueryRejectedDecoder.TEMPLATE_ID -> {
                QueryRejectedDecoder rejected = frame.decode(new QueryRejectedDecoder());
                recordFailure(rejected.reason(), rejected.detail());
            }
            case LogoutDecoder.TEMPLATE_ID -> {
                LogoutDecoder logout = frame.decode(new LogoutDecoder());
                recordFailure(logout.reason(), logout.detail());
            }
            default -> {}
        }
    }

    private void recordFailure(Reason reason, String detail) {
        reasons.add(reason);
        details.add(detail);
    }

    private void onReport(ExecutionReportDecoder decoder) {
        Report report = new Report(
                decoder.shard(),
                decoder.origin(),
                decoder.position(),
                decoder.reportType(),
                decoder.accountId(),
                decoder.requestId(),
                decoder.quantity());
        if (report.type() == ReportType.FILL && report.origin() == site) {
            unconfirmedFills.add(report);
        }
        if (decoder.flags().duplicate()) {
            repeatedReports.add(report);
            return;
        }
        reports.add(report);
        if (report.position() != LogPosition.START) {
            Cursor delivered = deliveredByShard.get(report.shard());
            assertThat(report.position()).as("position of %s", report).isGreaterThan(delivered.get(report.origin()));
            if (!decoder.flags().continued()) {
                delivered.set(report.origin(), report.position());
            }
        }
    }
}
