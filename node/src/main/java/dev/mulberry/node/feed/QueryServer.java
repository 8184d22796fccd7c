package dev.mulberry.node.feed;

import dev.mulberry.engine.BookLevel;
import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.ShardQueries;
import dev.mulberry.node.feed.QueryQueue.StepKey;
import dev.mulberry.node.feed.codec.QueryDecoder;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.BookEncoder;
import dev.mulberry.protocol.BookQueryDecoder;
import dev.mulberry.protocol.BustFillDecoder;
import dev.mulberry.protocol.DigestQueryDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HistoryQueryDecoder;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.LogQueryDecoder;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.OpenRequestQueryDecoder;
import dev.mulberry.protocol.OperatorCancelDecoder;
import dev.mulberry.protocol.PendingSitesEncoder;
import dev.mulberry.protocol.PendingSitesQueryDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QuotaEncoder;
import dev.mulberry.protocol.QuotaQueryDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestHistoryQueryDecoder;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import dev.mulberry.protocol.RequestIdStatusEncoder;
import dev.mulberry.protocol.RequestStatusQueryDecoder;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeQueryDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Answers client queries. The gateway has already checked their arguments, permissions and cursors. */
final class QueryServer {
    private static final int QUOTA_ROWS_PER_STEP = 128;
    private static final int MAX_RUNNING_HISTORY_READS = 2;

    /** A price level takes about ten searches of the book's tree. */
    private static final int ROWS_PER_BOOK_LEVEL = 16;

    private static final int ROWS_PER_QUOTA_STEP = 2 * QUOTA_ROWS_PER_STEP;

    /** The cost of a digest or a repeated answer, which read a few events by their index or time. */
    private static final int ROWS_PER_LOOKUP = 128;

    /** Reads of the engine have a queue of their own, so that they never wait for the disk. */
    private final QueryQueue engineQueries = new QueryQueue(Integer.MAX_VALUE);

    private final QueryQueue bookQueries = new QueryQueue(Integer.MAX_VALUE, this::hasAppliedControls);
    private final QueryQueue historyQueries = new QueryQueue(MAX_RUNNING_HISTORY_READS);
    private final BackgroundScheduler reads;
    private final Shard shard;
    private final MergedHistory history;

    /** The first version of the node's reference data that a book query has found in this leadership, or 0. */
    private long requiredControlVersion;

    QueryServer(Shard shard, MergedHistory history, BackgroundScheduler reads) {
        this.reads = reads;
        this.shard = shard;
        this.history = history;
    }

    void onQuery(int gatewayAddress, QueryDecoder query, DirectBuffer frameBytes) {
        // A step may run after this message's buffer has been reused.
        DirectBuffer copy = BatchReader.copyBytes(frameBytes, 0, frameBytes.capacity());
        new FrameReader().read(copy, 0, copy.capacity(), frame -> {
            QueryStep step = new QueryStep(
                    shard,
                    chooseQueue(frame.getTemplateId()),
                    new StepKey(gatewayAddress, query.stepId()),
                    query.accountId(),
                    query.duplicatePosition(),
                    Cursor.of(query::continuation));
            dispatchQuery(step, frame);
        });
    }

    void startWaitingSteps(long nowNanos) {
        bookQueries.startSteps(nowNanos);
        historyQueries.startSteps(nowNanos);
    }

    void onLeadershipLost() {
        engineQueries.clear();
        bookQueries.clear();
        historyQueries.clear();
        requiredControlVersion = 0;
    }

    private QueryQueue chooseQueue(int templateId) {
        return switch (templateId) {
            case BookQueryDecoder.TEMPLATE_ID -> bookQueries;
            case RequestIdQueryDecoder.TEMPLATE_ID,
                    PendingSitesQueryDecoder.TEMPLATE_ID,
                    OpenRequestQueryDecoder.TEMPLATE_ID,
                    OperatorCancelDecoder.TEMPLATE_ID,
                    QuotaQueryDecoder.TEMPLATE_ID -> engineQueries;
            default -> historyQueries;
        };
    }

    /**
     * A book shows blocks and halts. The answer to such a change waits only for the shards that have a leader, so a new
     * leader must first apply those that its node already has.
     */
    private boolean hasAppliedControls() {
        if (requiredControlVersion == 0) {
            requiredControlVersion = shard.getNodeContext().getReferenceData().getVersion();
        }
        return shard.getEngine().getControls().getControlVersion() >= requiredControlVersion;
    }

    private void dispatchQuery(QueryStep step, Frame frame) {
        switch (frame.getTemplateId()) {
            case BookQueryDecoder.TEMPLATE_ID -> {
                BookQueryDecoder query = frame.decode(new BookQueryDecoder());
                queueRead(step, ROWS_PER_BOOK_LEVEL, () -> sendBook(step, query));
            }
            case QuotaQueryDecoder.TEMPLATE_ID -> {
                QuotaQueryDecoder query = frame.decode(new QuotaQueryDecoder());
                int startRow = MessageBounds.checkField(
                        "continuation", step.continuation().get(0), 0, Integer.MAX_VALUE - 1);
                queueRead(step, ROWS_PER_QUOTA_STEP, () -> sendQuota(step, query, startRow));
            }
            case RequestIdQueryDecoder.TEMPLATE_ID -> {
                RequestIdQueryDecoder query = frame.decode(new RequestIdQueryDecoder());
                queueRead(step, ROWS_PER_LOOKUP, () -> sendRequestIdStatus(step, query));
            }
            case PendingSitesQueryDecoder.TEMPLATE_ID -> {
                PendingSitesQueryDecoder query = frame.decode(new PendingSitesQueryDecoder());
                int origin = MessageBounds.checkField("origin", query.origin(), 0, Protocol.MAX_SITE_COUNT - 1);
                queueRead(step, ROWS_PER_LOOKUP, () -> sendPendingSites(step, query, origin));
            }
            case RequestStatusQueryDecoder.TEMPLATE_ID ->
                queueRead(
                        step,
                        step.duplicatePosition() != 0 ? ROWS_PER_LOOKUP : countPageRows(),
                        new RequestStatusRead(history, step, frame.decode(new RequestStatusQueryDecoder()))::start);
            case HistoryQueryDecoder.TEMPLATE_ID ->
                queueRead(
                        step,
                        countPageRows(),
                        new HistoryPageRead(history, step, frame.decode(new HistoryQueryDecoder()))::start);
            case BustFillDecoder.TEMPLATE_ID ->
                queueRead(
                        step, ROWS_PER_LOOKUP, new BustRead(history, step, frame.decode(new BustFillDecoder()))::start);
            case RequestHistoryQueryDecoder.TEMPLATE_ID ->
                queueRead(
                        step,
                        countPageRows(),
                        new RequestHistoryRead(history, step, frame.decode(new RequestHistoryQueryDecoder()))::start);
            case TradeQueryDecoder.TEMPLATE_ID -> {
                TradePageRead read = new TradePageRead(history, step, frame.decode(new TradeQueryDecoder()));
                queueRead(step, read.isRangeEmpty() ? ROWS_PER_LOOKUP : countPageRows(), read::start);
            }
            case OpenRequestQueryDecoder.TEMPLATE_ID -> {
                OpenRequestQueryDecoder query = frame.decode(new OpenRequestQueryDecoder());
                queueRead(
                        step,
                        OpenRequestRead.ROWS_PER_STEP,
                        () -> new OpenRequestRead(history, reads, step).listRequests(query));
            }
            case OperatorCancelDecoder.TEMPLATE_ID -> {
                OperatorCancelDecoder cancel = frame.decode(new OperatorCancelDecoder());
                queueRead(
                        step,
                        OpenRequestRead.ROWS_PER_STEP,
                        () -> new OpenRequestRead(history, reads, step).cancelRequest(cancel));
            }
            case LogQueryDecoder.TEMPLATE_ID ->
                queueRead(
                        step,
                        countPageRows(),
                        new LogPageRead(history, step, frame.decode(new LogQueryDecoder()))::start);
            case DigestQueryDecoder.TEMPLATE_ID ->
                queueRead(
                        step,
                        ROWS_PER_LOOKUP,
                        new DigestRead(history, step, frame.decode(new DigestQueryDecoder()))::start);
            default -> {
                // A newer gateway's query during a rolling upgrade. It times out there.
            }
        }
    }

    /** A page is merged in a later poll, so its largest cost is spent when it starts. */
    private long countPageRows() {
        return ROWS_PER_LOOKUP + Math.min(history.getEnd().countEvents(), PageReader.MAX_ROWS_PER_PAGE);
    }

    private void queueRead(QueryStep step, long rowCount, Runnable start) {
        long term = shard.getRaftGroup().getTerm();
        Runnable job = () -> {
            if (shard.isLeader() && shard.getRaftGroup().getTerm() == term) {
                reads.spendRows(rowCount);
                start.run();
            }
        };
        long nowNanos = shard.getLoopContext().getTimeSource().getMonotonicNanos();
        step.queue().addStep(step.key(), step.accountId(), () -> reads.runOrAddJob(step.accountId(), job), nowNanos);
    }

    private void sendRequestIdStatus(QueryStep step, RequestIdQueryDecoder query) {
        ShardEngine engine = shard.getEngine();
        boolean mayHaveRun = engine.getQueries().mayHaveRun(step.accountId(), query.requestId(), query.instrumentId());
        FrameWriter frames = new FrameWriter();
        frames.endFrame(frames.beginFrame(new RequestIdStatusEncoder())
                .queryId(query.queryId())
                .mayHaveRun(Protocol.encodeBoolean(mayHaveRun))
                .highestRequestId(engine.getQueries().getHighestRequestId(step.accountId())));
        step.sendLast(frames);
    }

    private void sendPendingSites(QueryStep step, PendingSitesQueryDecoder query, int origin) {
        FrameWriter frames = new FrameWriter();
        frames.endFrame(frames.beginFrame(new PendingSitesEncoder())
                .queryId(query.queryId())
                .siteMask(SiteMasks.findPendingSites(shard, origin, LogPosition.getIndex(query.position()))));
        step.sendLast(frames);
    }

    private void sendBook(QueryStep step, BookQueryDecoder query) {
        ShardEngine engine = shard.getEngine();
        Account reader = shard.getNodeContext().getReferenceData().findAccount(step.accountId());
        if (step.accountId() != ReportWriter.ALL_ACCOUNTS && reader == null) {
            step.sendRejection(
                    query.queryId(), Reason.NOT_CAUGHT_UP, "the shard's leader does not have the account yet");
            return;
        }
        List<BookLevel> bids = readLevels(query, Side.BUY, reader);
        List<BookLevel> offers = readLevels(query, Side.SELL, reader);
        FrameWriter frames = new FrameWriter();
        BookEncoder book = frames.beginFrame(new BookEncoder())
                .queryId(query.queryId())
                .instrumentId(query.instrumentId())
                .halted(Protocol.encodeBoolean(engine.getControls().isHalted(query.instrumentId())));
        history.getEnd().writeTo(book::putCursor);
        BookEncoder.LevelsEncoder levels = book.levelsCount(bids.size() + offers.size());
        bids.forEach(level -> writeLevel(levels.next().side(Side.BUY), level));
        offers.forEach(level -> writeLevel(levels.next().side(Side.SELL), level));
        frames.endFrame(book);
        step.sendLast(frames);
    }

    /** A trader sees only the postings that its firm may trade. */
    private List<BookLevel> readLevels(BookQueryDecoder query, Side side, @Nullable Account reader) {
        ShardQueries queries = shard.getEngine().getQueries();
        List<BookLevel> levels = reader != null && reader.role() == AccountRole.TRADER
                ? queries.getPermittedBookLevels(
                        query.instrumentId(), side, query.depth(), reader.firm().id(), reads::spendRows)
                : queries.getBookLevels(query.instrumentId(), side, query.depth());
        reads.spendRows((long) ROWS_PER_BOOK_LEVEL * levels.size());
        return levels;
    }

    private static void writeLevel(BookEncoder.LevelsEncoder encoder, BookLevel level) {
        encoder.price(level.price())
                .localQuantity(level.localQuantity())
                .venueQuantity(level.venueQuantity())
                .postingCount(level.postingCount());
    }

    /** The continuation holds the engine's row cursor. */
    private void sendQuota(QueryStep step, QuotaQueryDecoder query, int startRow) {
        List<PostingQuota> page = new ArrayList<>();

        int nextRow = shard.getEngine()
                .getQueries()
                .scanPostingQuotas(query.instrumentId(), startRow, QUOTA_ROWS_PER_STEP, page);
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
