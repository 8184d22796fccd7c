package dev.mulberry.client.session;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.OpenRequestList;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.OpenRequestPageDecoder;
import dev.mulberry.protocol.OpenRequestQueryEncoder;
import dev.mulberry.protocol.OperatorCancelEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TradePageDecoder;
import dev.mulberry.protocol.TradeQueryEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Creates the {@link Query} of each page of trades and of each shard's open requests. */
public final class ReportQueries {
    private static final int FIRST_SCHEMA_VERSION = 5;

    /** The events of one origin log after {@code afterPosition} through {@code throughPosition}. */
    public record LogRange(int shard, int origin, long afterPosition, long throughPosition) {
        public boolean isEmpty() {
            return afterPosition >= throughPosition;
        }
    }

    /**
     * One page of a range.
     *
     * @param remainder the part of the range that follows {@code trades}
     * @param end the end of each origin log at the answering site
     * @param timestamp the present, which no event up to {@code end} exceeds
     * @param timeZoneId the time zone of the venue's schedule, or {@code UTC}
     */
    public record TradePage(
            List<Trade> trades,
            LogRange remainder,
            Cursor end,
            long timestamp,
            int unreachableSiteMask,
            String timeZoneId) {}

    private ReportQueries() {}

    public static Query<TradePage> readTrades(LogRange range, long minTimestamp, ReportFilter filter) {
        return readTrades(range, minTimestamp, filter, /* bustsAsRows= */ false);
    }

    /** With {@code bustsAsRows}, a bust is a further row instead of its fill's status. */
    public static Query<TradePage> readTrades(
            LogRange range, long minTimestamp, ReportFilter filter, boolean bustsAsRows) {
        return new ReportQuery<>(range.shard()) {
            @Override
            MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
                return writer.beginFrame(new TradeQueryEncoder())
                        .queryId(queryId)
                        .shard((short) range.shard())
                        .origin((short) range.origin())
                        .putCursor(seen.a(), seen.b(), seen.c())
                        .afterPosition(range.afterPosition())
                        .throughPosition(range.throughPosition())
                        .minTimestamp(minTimestamp)
                        .bustsAsRows(Protocol.encodeBoolean(bustsAsRows))
                        .instrumentId(filter.getInstrumentId())
                        .account(filter.account())
                        .firm(filter.firm());
            }

            @Override
            void onAnswer(Frame frame, Cursors cursors) {
                TradePageDecoder page = frame.decode(new TradePageDecoder());
                page.parties().forEach(row -> addParty(new Party(row.accountId(), row.accountName(), row.firmName())));
                List<Trade> trades = new ArrayList<>();
                for (TradePageDecoder.TradesDecoder row : page.trades()) {
                    trades.add(new Trade(
                            new EventId(range.shard(), row.fillOrigin(), row.position()),
                            row.timestamp(),
                            row.status(),
                            instrumentsById.computeIfAbsent(
                                    row.instrumentId(), id -> new Instrument(id, row.symbol(), range.shard())),
                            row.takerSide(),
                            row.price(),
                            row.quantity(),
                            getParty(row.buyerAccountId()),
                            row.buyerRequestId(),
                            getParty(row.sellerAccountId()),
                            row.sellerRequestId(),
                            row.priceType(),
                            row.bustPosition() == 0
                                    ? null
                                    : new EventId(range.shard(), row.bustOrigin(), row.bustPosition())));
                }
                LogRange remainder =
                        new LogRange(range.shard(), range.origin(), page.nextPosition(), range.throughPosition());
                getResult()
                        .complete(new TradePage(
                                trades,
                                remainder,
                                observeCursor(cursors, page::cursor),
                                page.timestamp(),
                                page.unreachableSiteMask(),
                                page.timeZone()));
            }
        };
    }

    /** Lists one request of the filter's account and instrument or, if {@code requestId} is 0, all. */
    public static Query<OpenRequestList> readOpenRequests(int shard, ReportFilter filter, long requestId) {
        return new OpenRequestQuery(shard) {
            @Override
            MessageEncoderFlyweight encodeRequest(long queryId, Cursor seen, FrameWriter writer) {
                return writer.beginFrame(new OpenRequestQueryEncoder())
                        .queryId(queryId)
                        .shard((short) shard)
                        .putCursor(seen.a(), seen.b(), seen.c())
                        .instrumentId(filter.getInstrumentId())
                        .requestId(requestId)
                        .account(filter.account())
                        .firm(filter.firm());
            }
        };
    }

    /** Sends one copy of an operator's cancel. The answer is the target's state before that copy. */
    public static Query<OpenRequestList> cancelForAccount(String account, Instrument instrument, long targetRequestId) {
        return new OpenRequestQuery(instrument.shard()) {
            @Override
            MessageEncoderFlyweight encodeRequest(long queryId, Cursor seen, FrameWriter writer) {
                return writer.beginFrame(new OperatorCancelEncoder())
                        .queryId(queryId)
                        .instrumentId(instrument.id())
                        .putCursor(seen.a(), seen.b(), seen.c())
                        .targetRequestId(targetRequestId)
                        .account(account);
            }

            @Override
            Reason getTimeoutReason() {
                return Reason.OUTCOME_UNKNOWN;
            }
        };
    }

    /** Shares one object among the rows that name the same account or instrument. */
    private abstract static class ReportQuery<T> extends ShardQuery<T> {
        final Int2ObjectHashMap<Instrument> instrumentsById = new Int2ObjectHashMap<>();
        private final Int2ObjectHashMap<Party> partiesByAccountId = new Int2ObjectHashMap<>();

        ReportQuery(int shard) {
            super(shard);
        }

        @Override
        final int getMinSchemaVersion() {
            return FIRST_SCHEMA_VERSION;
        }

        final void addParty(Party party) {
            partiesByAccountId.put(party.accountId(), party);
        }

        final Party getParty(int accountId) {
            Party party = partiesByAccountId.get(accountId);
            if (party == null) {
                throw new MalformedFrameException("the page has no party with accountId " + accountId);
            }
            return party;
        }
    }

    private abstract static class OpenRequestQuery extends ReportQuery<OpenRequestList> {
        private final List<OpenRequest> requests = new ArrayList<>();
        private final int shardId;

        OpenRequestQuery(int shard) {
            super(shard);
            shardId = shard;
        }

        abstract MessageEncoderFlyweight encodeRequest(long queryId, Cursor seen, FrameWriter writer);

        @Override
        final MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
            requests.clear();
            return encodeRequest(queryId, seen, writer);
        }

        @Override
        final void onAnswer(Frame frame, Cursors cursors) {
            OpenRequestPageDecoder page = frame.decode(new OpenRequestPageDecoder());
            observeCursor(cursors, page::cursor);
            page.parties().forEach(row -> addParty(new Party(row.accountId(), row.accountName(), row.firmName())));
            for (OpenRequestPageDecoder.RequestsDecoder row : page.requests()) {
                requests.add(new OpenRequest(
                        row.kind(),
                        getParty(row.accountId()),
                        row.requestId(),
                        instrumentsById.computeIfAbsent(
                                row.instrumentId(), id -> new Instrument(id, row.symbol(), shardId)),
                        row.site(),
                        row.side(),
                        row.state(),
                        row.price(),
                        row.quantity(),
                        row.filledQuantity(),
                        row.remainingQuantity()));
            }
            if (page.last() == BooleanType.TRUE) {
                getResult()
                        .complete(new OpenRequestList(
                                List.copyOf(requests), Protocol.listSites(page.unreachableSiteMask())));
            }
        }
    }
}
