package dev.mulberry.node.feed;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Busts;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradePageEncoder;
import dev.mulberry.protocol.TradeQueryDecoder;
import dev.mulberry.protocol.TradeStatus;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntHashSet;

/**
 * Reads one page of the trades in a range of one origin log. The loop only starts the read; a background task encodes
 * the page.
 */
final class TradePageRead {
    /** Keeps a page within one frame, even if each trade has two new parties with the longest names. */
    private static final int MAX_BODY_BYTES = Protocol.MAX_MESSAGE_BYTES - 4096;

    /** The shard's state when the read ended. */
    private record ShardView(Cursor end, long timestamp, short unreachableSiteMask, long confirmedIndex) {}

    /** @param event a FILL, or a FILL_BUSTED that is a row of its own */
    private record Fill(long position, Event event) {}

    /** The event of a row's first bust. */
    private record BustId(int origin, long position) {}

    private final MergedHistory history;
    private final QueryStep step;
    private final TradeQueryDecoder query;
    private final int origin;
    private final boolean bustsAsRows;

    /** By the position of a row of the page. The loop fills it before the background task reads it. */
    private final Map<Long, BustId> bustsByPosition = new HashMap<>();

    /** @param query must stay valid until the step is answered */
    TradePageRead(MergedHistory history, QueryStep step, TradeQueryDecoder query) {
        this.history = history;
        this.step = step;
        this.query = query;
        bustsAsRows = query.bustsAsRows() == BooleanType.TRUE;
        origin = MessageBounds.checkField("origin", query.origin(), 0, history.getOriginCount() - 1);
    }

    boolean isRangeEmpty() {
        return LogPosition.getIndex(query.afterPosition()) >= LogPosition.getIndex(query.throughPosition());
    }

    void start() {
        ReportScope scope =
                ReportScope.resolveNames(step, query.queryId(), step.accountId(), query.account(), query.firm());
        if (scope == null) {
            return;
        }
        long afterIndex = LogPosition.getIndex(query.afterPosition());
        long archivedIndex = history.getLog(origin).getStartPosition().index();
        if (isRangeEmpty()) {
            step.sendLast(encodePage(scope, captureView(), List.of(), query.throughPosition()));
        } else if (afterIndex >= archivedIndex) {
            readPage(scope, afterIndex + 1);
        } else {
            history.getLog(origin)
                    .read(HistoryQuery.ofRange(archivedIndex + 1, archivedIndex + 1, 1), firstRetained -> {
                        if (firstRetained.getStatus() == HistoryPage.Status.UNAVAILABLE) {
                            step.sendReadFailure(query.queryId(), Reason.UNAVAILABLE);
                        } else if (firstRetained.getStatus() == HistoryPage.Status.EXPIRED) {
                            start();
                        } else if (getArchivedTimestamp(firstRetained) < query.minTimestamp()) {
                            readPage(scope, archivedIndex + 1);
                        } else {
                            step.sendReadFailure(query.queryId(), Reason.HISTORY_EXPIRED);
                        }
                    });
        }
    }

    /** Returns a timestamp that no archived event of the log exceeds. */
    private long getArchivedTimestamp(HistoryPage firstRetained) {
        return firstRetained.getEventCount() > 0
                ? firstRetained.getEvent(0).getTimestamp() - 1
                : history.getLastTimestamp(origin);
    }

    private void readPage(ReportScope scope, long fromIndex) {
        long throughIndex = LogPosition.getIndex(query.throughPosition());
        HistoryQuery filter = history.getPageReader()
                .createFilter()
                .withMinTimestamp(query.minTimestamp())
                .withInstrument(query.instrumentId())
                .withAccount(selectAccountIds(scope));
        history.getPageReader()
                .readLog(origin, fromIndex, throughIndex, filter, event -> isSelectedFill(scope, event), page -> {
                    if (page.getStatus() == HistoryPage.Status.EXPIRED) {
                        start();
                    } else if (page.getStatus() != HistoryPage.Status.OK) {
                        step.sendReadFailure(query.queryId(), MergedHistory.getFailure(page));
                    } else {
                        long nextIndex = page.getNextIndex() - 1;
                        sendPage(
                                scope,
                                page,
                                nextIndex >= throughIndex
                                        ? query.throughPosition()
                                        : history.getPosition(origin, nextIndex));
                    }
                });
    }

    /** Returns the keys with which the history's filters skip whole blocks, or none for all. */
    private static int[] selectAccountIds(ReportScope scope) {
        return scope.accountId() != ReportWriter.ALL_ACCOUNTS || scope.firm().isNone()
                ? new int[] {scope.accountId()}
                : scope.referenceData().getFirms().getAccounts(scope.firm()).stream()
                        .mapToInt(Account::id)
                        .toArray();
    }

    private boolean isSelectedFill(ReportScope scope, HistoryEvent event) {
        EventType type = EventCodec.readType(event.getBuffer(), event.getOffset());
        return (type == EventType.FILL || (type == EventType.FILL_BUSTED && bustsAsRows))
                && (scope.matchesFirm(event.getFirstAccount()) || scope.matchesFirm(event.getSecondAccount()));
    }

    private void sendPage(ReportScope scope, HistoryPage page, long nextPosition) {
        ShardView view = captureView();
        long[] positions = new long[page.getEventCount()];
        Arrays.setAll(
                positions, row -> history.getPosition(origin, page.getEvent(row).getIndex()));
        for (int row = 0; row < positions.length; row++) {
            findBust(page.getEvent(row), positions[row]);
        }
        step.shard()
                .getLoopContext()
                .getBackgroundExecutor()
                .<Runnable>submitRead(
                        () -> {
                            List<Fill> fills = decodeFills(page, positions);
                            fills.removeIf(fill -> fill.event().getType() == EventType.FILL_BUSTED
                                    && !bustsByPosition.containsKey(fill.position()));
                            if (!fills.stream().allMatch(fill -> isDefined(scope, fill.event()))) {
                                return () -> ReportScope.rejectForReferenceData(step, query.queryId());
                            }
                            FrameWriter frames = encodePage(scope, view, fills, nextPosition);
                            return () -> step.sendLast(frames);
                        },
                        Runnable::run);
    }

    /** Records the bust of a fill or, for a follower, whether a bust is the first of its fill. */
    private void findBust(HistoryEvent row, long position) {
        ShardEngine engine = step.shard().getEngine();
        if (!bustsAsRows) {
            Busts.Bust bust = engine.getQueries().findBust(origin, position);
            if (bust != null) {
                bustsByPosition.put(
                        position, new BustId(bust.origin(), history.getPosition(bust.origin(), bust.index())));
            }
        } else if (EventCodec.readType(row.getBuffer(), row.getOffset()) == EventType.FILL_BUSTED) {
            Event bust = history.copyEvent(origin, row).decodeInto(new Event());
            if (new Busts.Bust(origin, row.getIndex())
                    .equals(engine.getQueries()
                            .findBust(bust.getInt(EventField.SITE), bust.get(EventField.FILL_POSITION)))) {
                bustsByPosition.put(position, new BustId(origin, position));
            }
        }
    }

    private ShardView captureView() {
        Shard shard = step.shard();
        long timestamp = HybridTimestamp.getPhysicalNanos(
                shard.getNodeContext().getClockGuard().readCheckedWallNanos());
        for (int site = 0; site < history.getOriginCount(); site++) {
            timestamp = Math.max(timestamp, history.getLastTimestamp(site));
        }
        // This site is itself the second one of an imported event. A cluster of one site has none to wait for.
        boolean needsConfirmation = origin == shard.getNodeContext().getSite() && history.getOriginCount() > 1;
        return new ShardView(
                history.getEnd(),
                timestamp,
                SiteMasks.findUnreachableActiveSites(shard),
                needsConfirmation ? shard.getConfirmedIndex() : Long.MAX_VALUE);
    }

    private static List<Fill> decodeFills(HistoryPage page, long[] positions) {
        List<Fill> fills = new ArrayList<>();
        for (int row = 0; row < positions.length; row++) {
            HistoryEvent encoded = page.getEvent(row);
            Event event = new Event();
            if (!EventCodec.decode(
                    encoded.getBuffer(), encoded.getOffset(), encoded.getOffset() + encoded.getLength(), event)) {
                throw new IllegalStateException("FILL event at index=" + encoded.getIndex() + " is malformed");
            }
            fills.add(new Fill(positions[row], event));
        }
        return fills;
    }

    private static boolean isDefined(ReportScope scope, Event fill) {
        return scope.isDefined(Math.max(fill.getAccountId(), fill.getPostingAccountId()), fill.getInstrumentId());
    }

    /** Encodes as many of {@code fills} as fit. */
    private FrameWriter encodePage(ReportScope scope, ShardView view, List<Fill> fills, long nextPosition) {
        IntHashSet accountIds = new IntHashSet();
        int fillCount = 0;
        while (fillCount < fills.size()
                && fillCount * TradePageEncoder.TradesEncoder.sbeBlockLength()
                                + accountIds.size() * ReportScope.MAX_PARTY_BYTES
                        < MAX_BODY_BYTES) {
            Event fill = fills.get(fillCount++).event();
            accountIds.add(fill.getAccountId());
            accountIds.add(fill.getPostingAccountId());
        }
        FrameWriter frames = new FrameWriter();
        TradePageEncoder page = frames.beginFrame(new TradePageEncoder())
                .queryId(query.queryId())
                .timestamp(view.timestamp())
                .unreachableSiteMask(view.unreachableSiteMask())
                .nextPosition(
                        fillCount < fills.size() ? fills.get(fillCount - 1).position() : nextPosition);
        view.end().writeTo(page::putCursor);
        TradePageEncoder.PartiesEncoder parties = page.partiesCount(accountIds.size());
        scope.writeParties(
                accountIds,
                (id, account, firm) ->
                        parties.next().accountId(id).accountName(account).firmName(firm));
        TradePageEncoder.TradesEncoder rows = page.tradesCount(fillCount);
        fills.subList(0, fillCount).forEach(fill -> encodeTrade(rows.next(), scope, view, fill));
        page.timeZone(scope.referenceData().getTimeZone().getId());
        frames.endFrame(page);
        return frames;
    }

    private void encodeTrade(TradePageEncoder.TradesEncoder row, ReportScope scope, ShardView view, Fill fill) {
        Event event = fill.event();
        boolean takerBuys = event.getSide() == Side.BUY;
        long postingRequestId = event.get(EventField.POSTING_REQUEST_ID);
        boolean isBustRow = event.getType() == EventType.FILL_BUSTED;
        row.position(isBustRow ? event.get(EventField.FILL_POSITION) : fill.position())
                .fillOrigin((short) (isBustRow ? event.getInt(EventField.SITE) : origin))
                .bustOrigin((short) 0)
                .bustPosition(LogPosition.START)
                .timestamp(event.getTimestamp())
                .status(
                        LogPosition.getIndex(fill.position()) <= view.confirmedIndex()
                                ? TradeStatus.CONFIRMED
                                : TradeStatus.ACCEPTED)
                .instrumentId(event.getInstrumentId())
                .symbol(scope.getSymbol(event.getInstrumentId()))
                .priceType(scope.referenceData()
                        .getPriceType(
                                event.getInstrumentId(),
                                isBustRow ? event.get(EventField.FILL_TIMESTAMP) : event.getTimestamp()))
                .takerSide(event.getSide())
                .price(event.get(EventField.PRICE))
                .quantity(event.get(EventField.QUANTITY))
                .buyerAccountId(takerBuys ? event.getAccountId() : event.getPostingAccountId())
                .buyerRequestId(takerBuys ? event.getRequestId() : postingRequestId)
                .sellerAccountId(takerBuys ? event.getPostingAccountId() : event.getAccountId())
                .sellerRequestId(takerBuys ? postingRequestId : event.getRequestId());
        BustId bust = bustsByPosition.get(fill.position());
        if (bust != null) {
            row.status(TradeStatus.BUSTED).bustOrigin((short) bust.origin()).bustPosition(bust.position());
        }
    }
}
