package dev.mulberry.node.feed;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.report.OpenRequest;
import dev.mulberry.engine.report.OpenRequests;
import dev.mulberry.engine.report.OperatorCancels;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.OpenRequestPageEncoder;
import dev.mulberry.protocol.OpenRequestQueryDecoder;
import dev.mulberry.protocol.OperatorCancelDecoder;
import dev.mulberry.protocol.Protocol;
import java.util.List;
import org.agrona.collections.IntHashSet;

/**
 * Answers one step of a query for open requests, or one copy of an operator's cancel. A background task encodes the
 * page.
 */
final class OpenRequestRead {
    /** The cost of a step, besides the rows that it visits. */
    static final int ROWS_PER_STEP = 32;

    private static final int MAX_VISITED_ROW_COUNT = 2048;

    /** Keeps a page within one frame, even if each request has another account with the longest names. */
    private static final int MAX_REQUEST_COUNT = 1024;

    private final MergedHistory history;
    private final BackgroundScheduler reads;
    private final QueryStep step;
    private final OpenRequests openRequests;

    OpenRequestRead(MergedHistory history, BackgroundScheduler reads, QueryStep step) {
        this.history = history;
        this.reads = reads;
        this.step = step;
        openRequests = step.shard().getEngine().getQueries().getOpenRequests();
    }

    /** The continuation holds the engine's cursor. */
    void listRequests(OpenRequestQueryDecoder query) {
        ReportScope scope =
                ReportScope.resolveNames(step, query.queryId(), step.accountId(), query.account(), query.firm());
        if (scope == null) {
            return;
        }
        if (query.requestId() != 0) {
            sendPage(
                    query.queryId(),
                    scope,
                    findRequests(scope, query.requestId(), query.instrumentId()),
                    OpenRequests.END);
            return;
        }
        NodeSettings settings = step.shard().getNodeContext().getSettings();
        OpenRequests.Page page = openRequests.readPage(
                new OpenRequests.Selection(
                        scope.accountId() == ReportWriter.ALL_ACCOUNTS ? OpenRequests.ALL_ACCOUNTS : scope.accountId(),
                        scope::matchesFirm,
                        query.instrumentId()),
                Math.max(0, step.continuation().get(0)),
                settings.scaleSize(MAX_VISITED_ROW_COUNT, 4),
                settings.scaleSize(MAX_REQUEST_COUNT, 2));
        reads.spendRows(page.visitedRowCount() + (long) page.requests().size());
        sendPage(query.queryId(), scope, page.requests(), page.nextCursor());
    }

    /** The step's account is the operator. */
    void cancelRequest(OperatorCancelDecoder cancel) {
        Shard shard = step.shard();
        ReportScope scope =
                ReportScope.resolveNames(step, cancel.queryId(), ReportWriter.ALL_ACCOUNTS, cancel.account(), "");
        if (scope == null) {
            return;
        }
        if (shard.getNodeContext().getSiteState().getSiteRulesVersion() < OperatorCancels.FIRST_RULES_VERSION) {
            step.sendVersionRejection(
                    cancel.queryId(),
                    "an operator's cancel needs every node upgraded from 0.6.0; disable the account instead");
            return;
        }
        List<OpenRequest> targets = findRequests(scope, cancel.targetRequestId(), cancel.instrumentId());
        if (targets.stream().anyMatch(OpenRequest::isCancellable)) {
            CommandWriter commands = new CommandWriter();
            int length = commands.writeOperatorCancel(
                    step.accountId(), scope.accountId(), cancel.instrumentId(), cancel.targetRequestId());
            shard.propose(commands.getBuffer(), 0, length);
        }
        sendPage(cancel.queryId(), scope, targets, OpenRequests.END);
    }

    private List<OpenRequest> findRequests(ReportScope scope, long requestId, int instrumentId) {
        return scope.accountId() != ReportWriter.ALL_ACCOUNTS && scope.matchesFirm(scope.accountId())
                ? openRequests.findRequests(scope.accountId(), requestId, instrumentId)
                : List.of();
    }

    private void sendPage(long queryId, ReportScope scope, List<OpenRequest> requests, long nextCursor) {
        if (!requests.stream().allMatch(request -> scope.isDefined(request.accountId(), request.instrumentId()))) {
            ReportScope.rejectForReferenceData(step, queryId);
            return;
        }
        boolean last = nextCursor == OpenRequests.END;
        FrameWriter frames = new FrameWriter();
        OpenRequestPageEncoder page = frames.beginFrame(new OpenRequestPageEncoder())
                .queryId(queryId)
                .last(Protocol.encodeBoolean(last))
                .unreachableSiteMask(SiteMasks.findUnreachableActiveSites(step.shard()));
        history.getEnd().writeTo(page::putCursor);
        Runnable sender = () -> step.sendPart(frames, last, new Cursor().set(0, last ? 0 : nextCursor));
        if (requests.size() <= Protocol.MAX_SITE_COUNT) {
            // An operator's cancel must not wait for the disk.
            frames.endFrame(encodeRows(page, scope, requests));
            sender.run();
        } else {
            step.shard()
                    .getLoopContext()
                    .getBackgroundExecutor()
                    .submitRead(() -> encodeRows(page, scope, requests), encoded -> {
                        frames.endFrame(encoded);
                        sender.run();
                    });
        }
    }

    private static OpenRequestPageEncoder encodeRows(
            OpenRequestPageEncoder page, ReportScope scope, List<OpenRequest> requests) {
        IntHashSet accountIds = new IntHashSet();
        requests.forEach(request -> accountIds.add(request.accountId()));
        OpenRequestPageEncoder.PartiesEncoder parties = page.partiesCount(accountIds.size());
        scope.writeParties(
                accountIds,
                (id, account, firm) ->
                        parties.next().accountId(id).accountName(account).firmName(firm));
        OpenRequestPageEncoder.RequestsEncoder rows = page.requestsCount(requests.size());
        for (OpenRequest request : requests) {
            rows.next()
                    .kind(request.kind())
                    .accountId(request.accountId())
                    .requestId(request.requestId())
                    .instrumentId(request.instrumentId())
                    .symbol(scope.getSymbol(request.instrumentId()))
                    .site((short) request.site())
                    .side(request.side())
                    .state(request.state())
                    .price(request.price())
                    .quantity(request.quantity())
                    .filledQuantity(request.filledQuantity())
                    .remainingQuantity(request.remainingQuantity());
        }
        return page;
    }
}
