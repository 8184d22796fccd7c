package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.Rejection.selectFirst;

import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.feed.ReportWriter;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.BookQueryDecoder;
import dev.mulberry.protocol.BustFillDecoder;
import dev.mulberry.protocol.BustFillEncoder;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.DigestQueryDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HistoryQueryDecoder;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentListDecoder;
import dev.mulberry.protocol.InstrumentListEncoder;
import dev.mulberry.protocol.InstrumentQueryDecoder;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.LogQueryDecoder;
import dev.mulberry.protocol.MessageHeaderDecoder;
import dev.mulberry.protocol.MessageHeaderEncoder;
import dev.mulberry.protocol.OpenRequestQueryDecoder;
import dev.mulberry.protocol.OperatorCancelDecoder;
import dev.mulberry.protocol.PendingSitesQueryDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QuotaQueryDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestHistoryQueryDecoder;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import dev.mulberry.protocol.RequestStatusQueryDecoder;
import dev.mulberry.protocol.RiskRules;
import dev.mulberry.protocol.ShardLeadersEncoder;
import dev.mulberry.protocol.ShardLeadersQueryDecoder;
import dev.mulberry.protocol.TradeQueryDecoder;
import dev.mulberry.protocol.UnsubscribeDecoder;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Validates and authorizes queries. It answers from reference data itself, and routes the others to their shards. */
final class QueryHandler {
    private static final int INSTRUMENT_PAGE_SIZE = 3000;
    private static final int MAX_BOOK_DEPTH = 1000;
    private static final int ROWS_PER_SHARD_QUERY = 16;

    private final GatewayContext context;
    private final List<ShardChannel> channels;
    private final SessionQueries queries;
    private final BookSubscriptions books;

    QueryHandler(GatewayContext context, List<ShardChannel> channels, SessionQueries queries, BookSubscriptions books) {
        this.context = context;
        this.channels = channels;
        this.queries = queries;
        this.books = books;
    }

    void onShardLeadersQuery(Session session, Frame frame) {
        long queryId = frame.decode(new ShardLeadersQueryDecoder()).queryId();
        context.spendRows(channels.size());
        FrameWriter output = session.getOutput();
        ShardLeadersEncoder answer =
                output.beginFrame(new ShardLeadersEncoder()).queryId(queryId);
        ShardLeadersEncoder.LeadersEncoder leaders = answer.leadersCount(channels.size());
        for (int shardId = 0; shardId < channels.size(); shardId++) {
            ShardChannel channel = channels.get(shardId);
            leaders.next()
                    .shard((short) shardId)
                    .nodeId(channel.isEstablished() ? Address.getNodeId(channel.getLeaderAddress()) : 0);
        }
        output.endFrame(answer);
    }

    void onInstrumentQuery(Session session, Frame frame) {
        InstrumentQueryDecoder query = frame.decode(new InstrumentQueryDecoder());
        ReferenceData referenceData = context.getNode().getReferenceData();
        Instrument named = referenceData.findInstrument(query.symbol());
        if (!referenceData.isLoaded()) {
            session.rejectQuery(query.queryId(), Rejection.STALE_REFERENCE_DATA);
        } else if (query.symbol().isEmpty()) {
            List<Instrument> all = referenceData.getInstruments();
            int firstId = Math.clamp(query.firstInstrumentId(), 0, all.size());
            int endId = Math.min(all.size(), firstId + INSTRUMENT_PAGE_SIZE);
            sendInstruments(session, query, referenceData, all.subList(firstId, endId));
        } else if (named != null) {
            sendInstruments(session, query, referenceData, List.of(named));
        } else {
            String detail = "no instrument has the symbol '" + query.symbol() + "'";
            session.rejectQuery(
                    query.queryId(),
                    new Rejection(Reason.UNKNOWN_INSTRUMENT, detail).replaceIfStale(context.getNode(), referenceData));
        }
    }

    void onRequestStatusQuery(Session session, Frame frame) {
        RequestStatusQueryDecoder query = frame.decode(new RequestStatusQueryDecoder());
        Rejection rejection = session.readsAllAccounts()
                ? new Rejection(Reason.NOT_PERMITTED, "an operator or viewer has no requests; read the history instead")
                : RequestValidator.checkRequestId("requestId", query.requestId());
        new Call(session, query, query.queryId(), Cursor.of(query::cursor))
                .routeByInstrument(query.instrumentId(), rejection);
    }

    void onRequestIdQuery(Session session, Frame frame) {
        RequestIdQueryDecoder query = frame.decode(new RequestIdQueryDecoder());
        Rejection rejection = session.readsAllAccounts()
                ? new Rejection(Reason.NOT_PERMITTED, "an operator or viewer has no requests")
                : RequestValidator.checkRequestId("requestId", query.requestId());
        new Call(session, query, query.queryId(), new Cursor()).routeByInstrument(query.instrumentId(), rejection);
    }

    void onPendingSitesQuery(Session session, Frame frame) {
        PendingSitesQueryDecoder query = frame.decode(new PendingSitesQueryDecoder());
        int siteCount = context.getNode().getTopology().getSiteCount();
        Cursor cursor = Cursor.of(origin -> origin == query.origin() ? query.position() : LogPosition.START);
        new Call(session, query, query.queryId(), cursor)
                .routeToShard(query.shard(), checkArgument("origin", query.origin(), 0, siteCount - 1L));
    }

    void onQuotaQuery(Session session, Frame frame) {
        QuotaQueryDecoder query = frame.decode(new QuotaQueryDecoder());
        new Call(session, query, query.queryId(), Cursor.of(query::cursor))
                .routeByInstrument(query.instrumentId(), null);
    }

    void onBookQuery(Session session, Frame frame) {
        BookQueryDecoder query = frame.decode(new BookQueryDecoder());
        Rejection rejection = selectFirst(
                checkArgument("depth", query.depth(), 1, MAX_BOOK_DEPTH),
                checkArgument("updateIntervalMillis", query.updateIntervalMillis(), 0, Long.MAX_VALUE));
        Call call = new Call(session, query, query.queryId(), Cursor.of(query::cursor));
        if (query.updateIntervalMillis() == 0) {
            call.routeByInstrument(query.instrumentId(), rejection);
            return;
        }
        Instrument instrument = call.resolveInstrument(query.instrumentId());
        if (instrument != null && call.validateArguments(rejection)) {
            context.spendRows(ROWS_PER_SHARD_QUERY);
            books.addSubscription(session, instrument, query);
        }
    }

    void onUnsubscribe(Session session, Frame frame) {
        books.removeSubscription(session, frame.decode(new UnsubscribeDecoder()).queryId());
    }

    void onHistoryQuery(Session session, Frame frame) {
        HistoryQueryDecoder query = frame.decode(new HistoryQueryDecoder());
        Cursor after = Cursor.of(query::after);
        Rejection rejection = RequestValidator.checkCursor(after);
        rejection = selectFirst(rejection, checkArgument("view", query.viewRaw(), 0, HistoryView.LIVE.value()));
        rejection = selectFirst(rejection, checkArgument("maxEventCount", query.maxEventCount(), 1, Long.MAX_VALUE));
        if (isLost(query.shard(), after)) {
            rejection = selectFirst(rejection, ShardProgress.HISTORY_LOST);
        }
        Call call = new Call(
                session, query, query.queryId(), Cursor.of(query::cursor).advanceTo(after));
        call.routeToShard(query.shard(), query.instrumentId(), rejection);
    }

    void onRequestHistoryQuery(Session session, Frame frame) {
        RequestHistoryQueryDecoder query = frame.decode(new RequestHistoryQueryDecoder());
        Cursor after = Cursor.of(query::after);
        Rejection rejection = selectFirst(
                RequestValidator.checkRequestId("requestId", query.requestId()), RequestValidator.checkCursor(after));
        new Call(session, query, query.queryId(), Cursor.of(query::cursor).advanceTo(after))
                .routeByInstrument(query.instrumentId(), rejection);
    }

    void onTradeQuery(Session session, Frame frame) {
        TradeQueryDecoder query = frame.decode(new TradeQueryDecoder());
        int siteCount = context.getNode().getTopology().getSiteCount();
        Rejection rejection = checkArgument("origin", query.origin(), 0, siteCount - 1L);
        rejection = selectFirst(
                rejection, checkArgument("afterPosition", query.afterPosition(), 0, query.throughPosition()));
        Cursor through = Cursor.of(origin -> origin == query.origin() ? query.throughPosition() : LogPosition.START);
        // A restore also voids stable events, so a follower's start can be lost while the end is not.
        Cursor after = Cursor.of(origin -> origin == query.origin() ? query.afterPosition() : LogPosition.START);
        if (isLost(query.shard(), after) || isLost(query.shard(), through)) {
            rejection = selectFirst(rejection, ShardProgress.HISTORY_LOST);
        }
        new Call(session, query, query.queryId(), Cursor.of(query::cursor).advanceTo(through))
                .routeToShard(query.shard(), query.instrumentId(), rejection);
    }

    void onOpenRequestQuery(Session session, Frame frame) {
        OpenRequestQueryDecoder query = frame.decode(new OpenRequestQueryDecoder());
        new Call(session, query, query.queryId(), Cursor.of(query::cursor))
                .routeToShard(
                        query.shard(),
                        query.instrumentId(),
                        checkArgument("requestId", query.requestId(), 0, Long.MAX_VALUE));
    }

    /** It travels as a query, so that it needs no report stream and is repeated after a leader change. */
    void onOperatorCancel(Session session, Frame frame) {
        OperatorCancelDecoder cancel = frame.decode(new OperatorCancelDecoder());
        Rejection rejection = session.getAccount().role() == AccountRole.OPERATOR
                ? RequestValidator.checkRequestId("targetRequestId", cancel.targetRequestId())
                : new Rejection(Reason.NOT_PERMITTED, "only an operator can cancel for an account");
        if (cancel.account().isEmpty()) {
            rejection = selectFirst(rejection, new Rejection(Reason.INVALID_ARGUMENT, "account must not be empty"));
        }
        new Call(session, cancel, cancel.queryId(), Cursor.of(cancel::cursor))
                .routeByInstrument(cancel.instrumentId(), rejection);
    }

    /** It travels as a query, like an operator's cancel. */
    void onBustFill(Session session, Frame frame) {
        BustFillDecoder bust = frame.decode(new BustFillDecoder());
        int siteCount = context.getNode().getTopology().getSiteCount();
        String reason = ClientReference.sanitizeText(bust.reason());
        Rejection rejection = session.getAccount().role() == AccountRole.OPERATOR
                ? selectFirst(
                        checkArgument("fillOrigin", bust.fillOrigin(), 0, siteCount - 1L),
                        checkArgument("fillPosition", bust.fillPosition(), 1, Long.MAX_VALUE))
                : new Rejection(Reason.NOT_PERMITTED, "only an operator can bust a trade");
        if (reason.isBlank()) {
            rejection = selectFirst(rejection, new Rejection(Reason.INVALID_ARGUMENT, "reason must not be blank"));
        }
        FrameWriter copy = new FrameWriter();
        copy.endFrame(copy.beginFrame(new BustFillEncoder())
                .queryId(bust.queryId())
                .fillOrigin(bust.fillOrigin())
                .fillPosition(bust.fillPosition())
                .reason(reason));
        new Call(session, bust, bust.queryId(), Cursor.of(bust::cursor)).routeCopy(bust.shard(), copy, rejection);
    }

    void onLogQuery(Session session, Frame frame) {
        LogQueryDecoder query = frame.decode(new LogQueryDecoder());
        int siteCount = context.getNode().getTopology().getSiteCount();
        Rejection rejection = session.getAccount().role() != AccountRole.OPERATOR
                ? new Rejection(Reason.NOT_PERMITTED, "only an operator can take a backup")
                : selectFirst(
                        checkArgument("origin", query.origin(), 0, siteCount - 1L),
                        selectFirst(
                                checkArgument("fromIndex", query.fromIndex(), 1, Long.MAX_VALUE - 1),
                                checkArgument("toIndex", query.toIndex(), query.fromIndex(), Long.MAX_VALUE - 1)));
        new Call(session, query, query.queryId(), new Cursor()).routeToShard(query.shard(), rejection);
    }

    void onDigestQuery(Session session, Frame frame) {
        DigestQueryDecoder query = frame.decode(new DigestQueryDecoder());
        new Call(session, query, query.queryId(), new Cursor())
                .routeToShard(
                        query.shard(), checkArgument("throughTimestamp", query.throughTimestamp(), 0, Long.MAX_VALUE));
    }

    private boolean isLost(int shard, Cursor cursor) {
        return shard < channels.size() && channels.get(shard).getProgress().isLost(cursor);
    }

    private void sendInstruments(
            Session session, InstrumentQueryDecoder query, ReferenceData referenceData, List<Instrument> instruments) {
        context.spendRows(instruments.size());
        FrameWriter output = session.getOutput();
        InstrumentListEncoder answer = output.beginFrame(new InstrumentListEncoder())
                .queryId(query.queryId())
                .instrumentCount(referenceData.getInstruments().size());
        InstrumentListEncoder.InstrumentsEncoder rows = answer.instrumentsCount(instruments.size());
        for (Instrument instrument : instruments) {

            rows.next()
                    .instrumentId(instrument.id())
                    .shard((short) instrument.shard())
                    .halted(Protocol.encodeBoolean(referenceData.isHalted(instrument.id())))
                    .symbol(instrument.symbol());
        }
        // A client of an older schema gets exactly the layout that it knows.
        if (query.actingVersion() >= InstrumentListDecoder.rulesDecoderSinceVersion()) {
            writeRules(answer, referenceData, instruments);
        }
        if (query.actingVersion() >= InstrumentListDecoder.fillRulesDecoderSinceVersion()) {
            writeFillRules(answer, referenceData, instruments);
            writeRiskRules(answer, referenceData, instruments);
        }
        output.endFrame(answer);
    }

    private static void writeRules(
            InstrumentListEncoder answer, ReferenceData referenceData, List<Instrument> instruments) {
        InstrumentListEncoder.RulesEncoder ruleRows = answer.rulesCount(instruments.size());
        for (Instrument instrument : instruments) {
            InstrumentRules rules = referenceData.getInstrumentRules(instrument.id());
            boolean delisted = referenceData.isDelisted(instrument.id());
            if (delisted || !rules.equals(InstrumentRules.NONE)) {
                ruleRows.next()
                        .instrumentId(instrument.id())
                        .delisted(Protocol.encodeBoolean(delisted))
                        .tickSize(rules.tickSize())
                        .lotSize(rules.lotSize())
                        .minQuantity(rules.minQuantity());
            }
        }
        ruleRows.resetCountToIndex();
    }

    private static void writeFillRules(
            InstrumentListEncoder answer, ReferenceData referenceData, List<Instrument> instruments) {
        InstrumentListEncoder.FillRulesEncoder rows = answer.fillRulesCount(instruments.size());
        for (Instrument instrument : instruments) {
            int minFillQuantity =
                    referenceData.getInstrumentRules(instrument.id()).minFillQuantity();
            if (minFillQuantity != 0) {
                rows.next().instrumentId(instrument.id()).minFillQuantity(minFillQuantity);
            }
        }
        rows.resetCountToIndex();
    }

    private static void writeRiskRules(
            InstrumentListEncoder answer, ReferenceData referenceData, List<Instrument> instruments) {
        InstrumentListEncoder.RiskRulesEncoder rows = answer.riskRulesCount(instruments.size());
        for (Instrument instrument : instruments) {
            RiskRules rules = referenceData.getRiskRules().getRules(instrument.id());
            if (!rules.equals(RiskRules.NONE)) {
                rows.next()
                        .instrumentId(instrument.id())
                        .referencePrice(rules.referencePrice())
                        .priceBandPercent(rules.priceBandPercent())
                        .maxOrderValue(rules.maxOrderValue())
                        .priceType(rules.priceType());
            }
        }
        rows.resetCountToIndex();
    }

    /**
     * Copies only the fields that this release knows, because a query counts as one unit of memory whatever its length.
     */
    private static FrameWriter copyFrame(MessageDecoderFlyweight query) {
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(query.buffer(), 0);
        int blockLength = Math.min(header.blockLength(), query.sbeBlockLength());
        int messageLength = MessageHeaderDecoder.ENCODED_LENGTH + blockLength;
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Protocol.LENGTH_PREFIX_BYTES + messageLength]);
        frame.putInt(0, messageLength, ByteOrder.LITTLE_ENDIAN);
        frame.putBytes(Protocol.LENGTH_PREFIX_BYTES, query.buffer(), 0, messageLength);
        new MessageHeaderEncoder().wrap(frame, Protocol.LENGTH_PREFIX_BYTES).blockLength(blockLength);
        FrameWriter copy = new FrameWriter();
        copy.appendFrames(frame, 0, frame.capacity());
        return copy;
    }

    private static @Nullable Rejection checkArgument(String fieldName, long value, long min, long max) {
        return Rejection.checkRange(Reason.INVALID_ARGUMENT, fieldName, value, min, max);
    }

    /** The parts that all shard queries have. Each method answers the query itself if it finds it invalid. */
    private final class Call {
        private final Session session;
        private final MessageDecoderFlyweight query;
        private final long queryId;
        private final Cursor cursor;

        Call(Session session, MessageDecoderFlyweight query, long queryId, Cursor cursor) {
            this.session = session;
            this.query = query;
            this.queryId = queryId;
            this.cursor = cursor;
        }

        @Nullable
        Instrument resolveInstrument(int instrumentId) {
            ReferenceData referenceData = context.getNode().getReferenceData();
            Instrument instrument = referenceData.findInstrument(instrumentId);
            if (instrument == null) {
                session.rejectQuery(
                        queryId,
                        Rejection.ofUnknownInstrument(instrumentId).replaceIfStale(context.getNode(), referenceData));
            }
            return instrument;
        }

        boolean validateArguments(@Nullable Rejection argumentRejection) {
            Rejection rejection = selectFirst(argumentRejection, RequestValidator.checkCursor(cursor));
            if (rejection != null) {
                session.rejectQuery(queryId, rejection);
            }
            return rejection == null;
        }

        void routeByInstrument(int instrumentId, @Nullable Rejection argumentRejection) {
            Instrument instrument = resolveInstrument(instrumentId);
            if (instrument != null) {
                routeToShard(instrument.shard(), argumentRejection);
            }
        }

        /** @param instrumentId an instrument of the shard, or {@link Protocol#ALL_INSTRUMENTS} */
        void routeToShard(int shardId, int instrumentId, @Nullable Rejection argumentRejection) {
            if (instrumentId == Protocol.ALL_INSTRUMENTS) {
                routeToShard(shardId, argumentRejection);
                return;
            }
            Instrument instrument = resolveInstrument(instrumentId);
            if (instrument != null) {
                routeToShard(
                        shardId,
                        selectFirst(
                                argumentRejection,
                                checkArgument("shard", shardId, instrument.shard(), instrument.shard())));
            }
        }

        void routeToShard(int shardId, @Nullable Rejection argumentRejection) {
            routeCopy(shardId, copyFrame(query), argumentRejection);
        }

        void routeCopy(int shardId, FrameWriter copy, @Nullable Rejection argumentRejection) {
            if (validateArguments(
                    selectFirst(argumentRejection, checkArgument("shard", shardId, 0, channels.size() - 1L)))) {
                channels.get(shardId).getProgress().sendPassedCutoffs(session, cursor);
                context.spendRows(ROWS_PER_SHARD_QUERY);
                // The leader logs which operator gave a cancel or a bust.
                int accountId = session.readsAllAccounts()
                                && !(query instanceof OperatorCancelDecoder || query instanceof BustFillDecoder)
                        ? ReportWriter.ALL_ACCOUNTS
                        : session.getAccount().id();
                queries.submitQuery(session, queryId, new PendingQuery(shardId, copy, accountId, cursor));
            }
        }
    }
}
