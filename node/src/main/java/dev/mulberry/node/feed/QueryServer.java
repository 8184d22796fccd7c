package dev.mulberry.node.feed;

import dev.mulberry.engine.BookLevel;
import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.feed.HistoryQueryQueue.StepKey;
import dev.mulberry.node.feed.codec.QueryDecoder;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.BookEncoder;
import dev.mulberry.protocol.BookQueryDecoder;
import dev.mulberry.protocol.DigestQueryDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HistoryQueryDecoder;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QuotaEncoder;
import dev.mulberry.protocol.QuotaQueryDecoder;
import dev.mulberry.protocol.RequestStatusQueryDecoder;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Answers client queries. The gateway has already checked their arguments, permissions and cursors. */
final class QueryServer {
    private static final int QUOTA_ROWS_PER_STEP = 128;

    private final HistoryQueryQueue historyQueries = new HistoryQueryQueue();
    private final Shard shard;
    private final MergedHistory history;

    QueryServer(Shard shard, MergedHistory history) {
        this.shard = shard;
        this.history = history;
    }

    void onQuery(int gatewayAddress, QueryDecoder query, DirectBuffer frameBytes) {
        QueryStep step = new QueryStep(
                shard,
                historyQueries,
                new StepKey(gatewayAddress, query.stepId()),
                query.accountId(),
                query.duplicatePosition(),
                Cursor.of(query::continuation));

        new FrameReader().read(frameBytes, 0, frameBytes.capacity(), frame -> dispatchQuery(step, frame));
    }

    void poll(long nowNanos) {
        historyQueries.startSteps(nowNanos);
    }

    void onLeadershipLost() {
        historyQueries.clear();
    }

    private void dispatchQuery(QueryStep step, Frame frame) {
        switch (frame.getTemplateId()) {
            case BookQueryDecoder.TEMPLATE_ID -> sendBook(step, frame.decode(new BookQueryDecoder()));
            case QuotaQueryDecoder.TEMPLATE_ID -> sendQuota(step, frame.decode(new QuotaQueryDecoder()));
            case RequestStatusQueryDecoder.TEMPLATE_ID ->
                queueRead(
                        step,
                        new RequestStatusRead(history, step, frame.decode(new RequestStatusQueryDecoder()))::start);
            case HistoryQueryDecoder.TEMPLATE_ID ->
                queueRead(step, new HistoryPageRead(history, step, frame.decode(new HistoryQueryDecoder()))::start);
            case DigestQueryDecoder.TEMPLATE_ID ->
                queueRead(step, new DigestRead(history, step, frame.decode(new DigestQueryDecoder()))::start);
            default -> {
                // A newer gateway's query during a rolling upgrade. It times out there.
            }
        }
    }

    private void queueRead(QueryStep step, Runnable start) {
        historyQueries.addStep(
                step.key(), start, shard.getLoopContext().getTimeSource().getMonotonicNanos());
    }

    private void sendBook(QueryStep step, BookQueryDecoder query) {
        ShardEngine engine = shard.getEngine();
        List<BookLevel> bids = engine.getBookLevels(query.instrumentId(), Side.BUY, query.depth());
        List<BookLevel> offers = engine.getBookLevels(query.instrumentId(), Side.SELL, query.depth());
        FrameWriter frames = new FrameWriter();
        BookEncoder book = frames.beginFrame(new BookEncoder())
                .queryId(query.queryId())
                .instrumentId(query.instrumentId())
                .halted(Protocol.encodeBoolean(engine.isHalted(query.instrumentId())));
        history.getEnd().writeTo(book::putCursor);
        BookEncoder.LevelsEncoder levels = book.levelsCount(bids.size() + offers.size());
        bids.forEach(level -> writeLevel(levels.next().side(Side.BUY), level));
        offers.forEach(level -> writeLevel(levels.next().side(Side.SELL), level));
        frames.endFrame(book);
        step.sendLast(frames);
    }

    private static void writeLevel(BookEncoder.LevelsEncoder encoder, BookLevel level) {
        encoder.price(level.price())
                .localQuantity(level.localQuantity())
                .venueQuantity(level.venueQuantity())
                .postingCount(level.postingCount());
    }

    /** The continuation holds the engine's row cursor. */
    private void sendQuota(QueryStep step, QuotaQueryDecoder query) {
        List<PostingQuota> page = new ArrayList<>();
        int startRow =
                MessageBounds.checkField("continuation", step.continuation().get(0), 0, Integer.MAX_VALUE - 1);
        int nextRow = shard.getEngine().scanPostingQuotas(query.instrumentId(), startRow, QUOTA_ROWS_PER_STEP, page);
        List<PostingQuota> visible = page.stream()
                .filter(quota -> step.maySeeAccount(quota.accountId()))
                .toList();
        boolean last = nextRow == 0;
        FrameWriter frames = new FrameWriter();
        QuotaEncoder encoder = frames.beginFrame(new QuotaEncoder())
                .queryId(query.queryId())
                .instrumentId(query.instrumentId())
                .last(Protocol.encodeBoolean(last));
        history.getEnd().writeTo(encoder::putCursor);
        QuotaEncoder.PostingsEncoder postings = encoder.postingsCount(visible.size());
        visible.forEach(quota -> writeQuota(postings.next(), quota));
        frames.endFrame(encoder);
        step.sendPart(frames, last, new Cursor().set(0, nextRow));
    }

    private static void writeQuota(QuotaEncoder.PostingsEncoder encoder, PostingQuota quota) {
        encoder.accountId(quota.accountId())
                .requestId(quota.requestId())
                .homeSite((short) quota.homeSite())
                .side(quota.side())
                .state(quota.state())
                .price(quota.price())
                .issued(quota.issued())
                .filled(quota.filled())
                .retired(quota.retired())
                .inFlight(quota.inFlight())
                .inDoubt(quota.inDoubt())
                .stranded(quota.stranded());
        for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
            encoder.shares(site, quota.shares().get(site))
                    .reserves(site, quota.reserves().get(site));
        }
    }
}
