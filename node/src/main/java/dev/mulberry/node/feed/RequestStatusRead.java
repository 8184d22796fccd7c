package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestStatusEncoder;
import dev.mulberry.protocol.RequestStatusQueryDecoder;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One step of the search for a request's reports in history. It serves a status query, and it repeats the answer to a
 * duplicate request, which is therefore the same answer without any being stored.
 */
final class RequestStatusRead {
    /** The reports of one step must fit the 16-bit length of {@code RequestStatus.reports}. */
    private static final int MAX_REPORT_BYTES = 48 * 1024;

    /** Most answers are one or two adjacent events, so the first step reads no further than that. */
    private static final int MAX_ADJACENT_BYTES = 1024;

    private static final Set<EventType> ORDER_ANSWER_TYPES =
            EnumSet.of(EventType.FILL, EventType.ORDER_QUEUED, EventType.ORDER_RESTING, EventType.ORDER_EXPIRED);

    private final FrameWriter reports = new FrameWriter();
    private final Event event = new Event();
    private final MergedHistory history;
    private final QueryStep step;
    private final ReportWriter reportWriter;
    private final boolean duplicate;
    private final long queryId;
    private final long requestId;
    private final int instrumentId;
    private final long queryMinTimestamp;

    RequestStatusRead(MergedHistory history, QueryStep step, RequestStatusQueryDecoder query) {
        this.history = history;
        this.step = step;
        duplicate = step.duplicatePosition() != 0;
        reportWriter = new ReportWriter(step.getShardId(), duplicate);
        queryId = query.queryId();
        requestId = query.requestId();
        instrumentId = query.instrumentId();
        queryMinTimestamp = query.minTimestamp();
    }

    void start() {
        int site = step.shard().getNodeContext().getSite();
        long firstIndex = duplicate
                ? LogPosition.getIndex(step.duplicatePosition())
                : step.shard().getEngine().getQueries().findFirstEventIndex(step.accountId(), requestId, instrumentId);
        if (firstIndex == 0) {
            searchHistory(step.continuation(), queryMinTimestamp);
            return;
        }
        history.getLog(site).read(HistoryQuery.ofRange(firstIndex, Long.MAX_VALUE, MAX_ADJACENT_BYTES), page -> {
            if (page.getEventCount() == 0) {
                sendFailure(MergedHistory.getFailure(page));
            } else if (!duplicate || !trySendAdjacentAnswer(site, page)) {
                searchFrom(history.copyEvent(site, page.getEvent(0)));
            }
        });
    }

    /**
     * An answer starts at its first event. A status may start earlier: a cancel can precede its target, and can have a
     * copy at another site. Only an order that ran shows that nothing precedes it in the local log.
     */
    private void searchFrom(LoggedEvent first) {
        Cursor after = step.continuation().copy();
        if (duplicate || ORDER_ANSWER_TYPES.contains(first.decodeInto(event).getType())) {
            after.advanceTo(new Cursor().set(first.origin(), first.position() - 1));
        }
        if (duplicate && first.decodeInto(event).getType() == EventType.AMEND_REQUESTED) {
            searchUnlessArchived(after, first.timestamp());
        } else {
            searchHistory(after, duplicate ? first.timestamp() : queryMinTimestamp);
        }
    }

    /**
     * The final report of a forwarded amend is in another origin log, which retention may have cut at a later
     * timestamp.
     */
    private void searchUnlessArchived(Cursor after, long minTimestamp) {
        new CutSearch(history, _ -> {}, this::sendFailure).findArchivedTimestamp(archivedTimestamp -> {
            if (archivedTimestamp > minTimestamp) {
                sendFailure(Reason.HISTORY_EXPIRED);
            } else {
                searchHistory(after, minTimestamp);
            }
        });
    }

    private boolean trySendAdjacentAnswer(int site, HistoryPage page) {
        for (int row = 0; row < page.getEventCount(); row++) {
            LoggedEvent logged = history.copyEvent(site, page.getEvent(row));
            if (!belongsToAnswer(logged.decodeInto(event))) {
                break;
            }
            addReports(logged, event);
            if (ReportWriter.isTerminal(event) || isUnfinishedCancel(event)) {
                step.sendLast(reports);
                return true;
            }
        }
        reports.clear();
        return false;
    }

    /**
     * A search would read to the end of the history and find nothing. During a partition a dealer has thousands of such
     * cancels, and repeats them on every new connection.
     */
    private boolean isUnfinishedCancel(Event candidate) {
        return candidate.getType() == EventType.CANCEL_PENDING
                && step.shard().getEngine().getQueries().isPostingCancelPending(candidate);
    }

    private void searchHistory(Cursor after, long minTimestamp) {
        PageReader pageReader = new PageReader(step.shard(), history);
        HistoryQuery filter = pageReader
                .createFilter()
                .withAccount(step.accountId())
                .withInstrument(instrumentId)
                .withRequestId(requestId)
                .withMinTimestamp(minTimestamp);
        pageReader.readPage(
                history.getStart().advanceTo(after), filter, this::createCondition, Long.MAX_VALUE, this::onPage);
    }

    /**
     * It runs on the thread that scans the log, so that the loop receives and decodes only the events of this request.
     */
    private Predicate<HistoryEvent> createCondition() {
        Event decoded = new Event();
        return stored -> EventCodec.decode(
                        stored.getBuffer(), stored.getOffset(), stored.getOffset() + stored.getLength(), decoded)
                && belongsToAnswer(decoded);
    }

    private void onPage(MergedPage page) {
        if (page.failure() != Reason.NONE) {
            sendFailure(page.failure());
            return;
        }
        int eventCount = 0;
        while (eventCount < page.events().size() && reports.getLength() < MAX_REPORT_BYTES) {
            LoggedEvent logged = page.events().get(eventCount++);
            addReports(logged, logged.decodeInto(event));
            if (duplicate && ReportWriter.isTerminal(event)) {
                step.sendLast(reports);
                return;
            }
        }
        MergedPage examined = page.truncate(eventCount);
        if (duplicate || !examined.endReached()) {
            step.sendPart(duplicate ? reports : wrapReports(examined, 0), examined.endReached(), examined.next());
        } else {
            // This comes last, because retention can advance during the search.
            new ArchivedRequestCheck(
                            history,
                            step.accountId(),
                            requestId,
                            archivedTimestamp -> step.sendLast(wrapReports(examined, archivedTimestamp)),
                            this::sendFailure)
                    .start();
        }
    }

    private void addReports(LoggedEvent logged, Event decoded) {
        reportWriter.writeReports(
                reports,
                step.accountId(),
                logged.origin(),
                logged.position(),
                decoded,
                step.shard().getNodeContext().getReferenceData().getFirms());
        if (duplicate) {
            ReportWriter.writeCancelEnded(reports, step.accountId(), decoded);
        }
    }

    private boolean belongsToAnswer(Event candidate) {
        return candidate.getInstrumentId() == instrumentId
                && (duplicate ? answersRequest(candidate) : referencesRequest(candidate));
    }

    private boolean answersRequest(Event candidate) {
        return candidate.getAccountId() == step.accountId()
                && (candidate.getRequestId() == requestId
                        || (candidate.getType() == EventType.ORDER_CANCELLED
                                && candidate.getTargetRequestId() == requestId));
    }

    private boolean referencesRequest(Event candidate) {
        return candidate.getAccountId() == step.accountId()
                ? (candidate.getRequestId() == requestId || candidate.getTargetRequestId() == requestId)
                : candidate.get(EventField.POSTING_REQUEST_ID) == requestId;
    }

    private FrameWriter wrapReports(MergedPage examined, long archivedTimestamp) {
        FrameWriter frames = new FrameWriter();
        RequestStatusEncoder status = frames.beginFrame(new RequestStatusEncoder())
                .queryId(queryId)
                .archivedThroughTimestamp(archivedTimestamp)
                .last(Protocol.encodeBoolean(examined.endReached()));
        examined.next().writeTo(status::putCursor);
        frames.endFrame(status.putReports(reports.getBuffer(), 0, reports.getLength()));
        return frames;
    }

    private void sendFailure(Reason failure) {
        step.sendReadFailure(queryId, failure);
    }
}
