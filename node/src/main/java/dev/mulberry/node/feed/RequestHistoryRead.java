package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestHistoryQueryDecoder;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryQuery;
import java.util.function.Predicate;

/** Reads one page of the live events that name a request as their request, target or posting. */
final class RequestHistoryRead {
    private static final int MAX_EVENT_COUNT = 1000;

    private final MergedHistory history;
    private final QueryStep step;
    private final RequestHistoryQueryDecoder query;
    private final long requestId;
    private final int instrumentId;

    /** @param query must stay valid until the step is answered */
    RequestHistoryRead(MergedHistory history, QueryStep step, RequestHistoryQueryDecoder query) {
        this.history = history;
        this.step = step;
        this.query = query;
        requestId = query.requestId();
        instrumentId = query.instrumentId();
    }

    void start() {
        ReportScope scope = ReportScope.resolveNames(step, query.queryId(), step.accountId(), query.account(), "");
        if (scope == null) {
            return;
        }
        PageReader pageReader = history.getPageReader();
        HistoryQuery filter = pageReader
                .createFilter()
                .withAccount(scope.accountId())
                .withInstrument(instrumentId)
                .withRequestId(requestId);
        Cursor start = history.getStart().advanceTo(Cursor.of(query::after));
        pageReader.readPage(start, filter, () -> createCondition(scope.accountId()), Long.MAX_VALUE, page -> {
            if (page.failure() == Reason.NONE) {
                HistoryPageRead.sendPage(step, query.queryId(), /* frontier= */ 0, page.truncate(MAX_EVENT_COUNT));
            } else {
                step.sendReadFailure(query.queryId(), page.failure());
            }
        });
    }

    /** It runs on the thread that scans the log. */
    private Predicate<HistoryEvent> createCondition(int accountId) {
        Event event = new Event();
        return stored -> EventCodec.decode(
                        stored.getBuffer(), stored.getOffset(), stored.getOffset() + stored.getLength(), event)
                && namesRequest(event, accountId);
    }

    private boolean namesRequest(Event event, int accountId) {
        boolean selectsAll = accountId == ReportWriter.ALL_ACCOUNTS;
        boolean namesOwn = event.getRequestId() == requestId || event.getTargetRequestId() == requestId;
        boolean namesPosting = event.get(EventField.POSTING_REQUEST_ID) == requestId;
        return event.getInstrumentId() == instrumentId
                && ((namesOwn && (selectsAll || event.getAccountId() == accountId))
                        || (namesPosting && (selectsAll || event.getPostingAccountId() == accountId)));
    }
}
