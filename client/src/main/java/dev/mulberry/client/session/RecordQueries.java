package dev.mulberry.client.session;

import dev.mulberry.client.model.AccessLogPage;
import dev.mulberry.client.model.BustStatus;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.protocol.AccessLogPageDecoder;
import dev.mulberry.protocol.AccessLogQueryEncoder;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.BustFillEncoder;
import dev.mulberry.protocol.BustStatusDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestHistoryQueryEncoder;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Creates the {@link Query} of each read of the order record. */
public final class RecordQueries {
    private static final int FIRST_SCHEMA_VERSION = 5;

    private RecordQueries() {}

    public static Query<HistoryPage> readRequestHistory(
            String account, Instrument instrument, long requestId, Cursor after) {
        return new HistoryPageQuery(instrument.shard()) {
            @Override
            MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
                return writer.beginFrame(new RequestHistoryQueryEncoder())
                        .queryId(queryId)
                        .instrumentId(instrument.id())
                        .putCursor(seen.a(), seen.b(), seen.c())
                        .requestId(requestId)
                        .putAfter(after.a(), after.b(), after.c())
                        .account(account);
            }

            @Override
            int getMinSchemaVersion() {
                return FIRST_SCHEMA_VERSION;
            }
        };
    }

    public static Query<AccessLogPage> readAccessLog(String account, long requestId, long minTimestamp) {
        return new Query<>() {
            @Override
            void encodeQuery(long queryId, Cursors cursors, FrameWriter writer) {
                writer.endFrame(writer.beginFrame(new AccessLogQueryEncoder())
                        .queryId(queryId)
                        .requestId(requestId)
                        .minTimestamp(minTimestamp)
                        .account(account));
            }

            @Override
            void onAnswer(Frame frame, Cursors cursors) {
                AccessLogPageDecoder page = frame.decode(new AccessLogPageDecoder());
                getResult()
                        .complete(new AccessLogPage(
                                page.records().lines().toList(),
                                page.truncated() == BooleanType.TRUE,
                                page.droppedCount()));
            }

            @Override
            int getMinSchemaVersion() {
                return FIRST_SCHEMA_VERSION;
            }
        };
    }

    /** Sends one copy of an operator's bust. The answer is the fill's state before that copy. */
    public static Query<BustStatus> bustFill(EventId fillId, String reason) {
        return new ShardQuery<>(fillId.shard()) {
            @Override
            MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
                return writer.beginFrame(new BustFillEncoder())
                        .queryId(queryId)
                        .shard((short) fillId.shard())
                        .fillOrigin((short) fillId.origin())
                        .putCursor(seen.a(), seen.b(), seen.c())
                        .fillPosition(fillId.position())
                        .reason(reason);
            }

            @Override
            void onAnswer(Frame frame, Cursors cursors) {
                BustStatusDecoder status = frame.decode(new BustStatusDecoder());
                observeCursor(cursors, status::cursor);
                EventId bustId =
                        status.position() == 0 ? null : new EventId(fillId.shard(), status.origin(), status.position());
                getResult()
                        .complete(new BustStatus(
                                fillId,
                                status.instrumentId(),
                                status.price(),
                                status.quantity(),
                                bustId,
                                status.confirmed() == BooleanType.TRUE));
            }

            @Override
            Reason getTimeoutReason() {
                return Reason.OUTCOME_UNKNOWN;
            }

            @Override
            int getMinSchemaVersion() {
                return FIRST_SCHEMA_VERSION;
            }
        };
    }
}
