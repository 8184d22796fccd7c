package dev.mulberry.testbed.check;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * Checks one shard on one thread. It first replays each connection's responses in arrival order, and then checks the
 * totals of every order and posting.
 */
final class ShardChecker {
    private final CheckContext context;
    private final RequestTable requests;
    private final StreamCheck streams;
    private final FillCheck fills;
    private final OrderCheck orders;
    private final CancelCheck cancels;
    private final Int2ObjectHashMap<PostingCheck> postings = new Int2ObjectHashMap<>();

    ShardChecker(CheckContext context, IntArrayList requestIndexes) {
        this.context = context;
        requests = context.requests();
        streams = new StreamCheck(context);
        fills = new FillCheck(context, streams);
        orders = new OrderCheck(context);
        cancels = new CancelCheck(context);
        requestIndexes.forEachInt(index -> {
            int target = requests.getAction(index) == Action.AMEND ? findTarget(index) : RequestIndex.NOT_FOUND;
            if (target != RequestIndex.NOT_FOUND) {
                getPosting(target).addAmend(index);
            }
        });
    }

    void checkResponses(ResponseLog log, IntArrayList rows) {
        Response response = new Response();
        rows.forEachInt(row -> {
            log.readResponse(row, response);
            switch (response.kind) {
                case REPORT -> checkReport(response);
                case REJECTION -> checkAnswer(response);
                case CONFIRMATION -> streams.confirmFills(response);
                case HISTORY_FILL -> fills.mergeFill(response);
            }
        });
    }

    List<Fill> getTraderFills() {
        return fills.getFills().stream()
                .filter(fill -> fill.acceptedNanos != Outcomes.NEVER)
                .toList();
    }

    /** Runs the checks that need every response, and returns the quantity filled at superseded prices. */
    double checkTotals() {
        for (Fill fill : fills.getFills()) {
            boolean survived = fills.checkDelivery(fill);
            orders.addFill(fill);
            cancels.addFill(fill, survived);
            if (fill.postingIndex >= 0) {
                getPosting(fill.postingIndex).addFill(fill);
            }
        }
        orders.checkTotals();
        cancels.checkTotals();
        double supersededQuantity = 0;
        for (PostingCheck posting : postings.values()) {
            posting.checkQuantities();
            supersededQuantity += posting.checkPrices();
        }
        return supersededQuantity;
    }

    private void checkReport(Response report) {
        streams.checkReport(report);
        if (report.type != ReportType.FILL) {
            checkAnswer(report);
            return;
        }
        Fill fill = fills.mergeFill(report);
        if (fill == null) {
            return;
        }
        cancels.checkFillReport(fill, report);
        if (!report.maker && isOnOwnConnection(fill.orderIndex, report) && fill.acceptedNanos == Outcomes.NEVER) {
            orders.acceptFill(fill, report);
            streams.addUnconfirmedFill(fill, report);
            recordAnswer(fill.orderIndex, report);
        }
    }

    private void checkAnswer(Response response) {
        int index = context.index().findRequest(response.account, response.requestId);
        boolean isReport = response.kind == Response.Kind.REPORT;
        if (index == RequestIndex.NOT_FOUND) {
            if (!context.record().description().mayHaveEarlierRequests()) {
                context.violations()
                        .add(
                                ViolationKind.UNEXPECTED_RESPONSE,
                                response.type + " for unknown request "
                                        + context.record().schedule().accounts().get(response.account) + "/"
                                        + response.requestId);
            }
            return;
        }
        if (isReport
                && (response.instrument != requests.getInstrument(index)
                        || response.shard != context.record().getShard(index))) {
            context.addViolation(
                    ViolationKind.UNEXPECTED_RESPONSE, index, response.type + " names another instrument or shard");
            return;
        }
        if (isOnOwnConnection(index, response)) {
            recordAnswer(index, response);
        }
        int target = isReport && requests.getAction(index).hasTarget() ? findTarget(index) : RequestIndex.NOT_FOUND;
        if (target != RequestIndex.NOT_FOUND) {
            if (response.type == ReportType.AMENDED) {
                getPosting(target).addFinalAmend(index, response);
            } else {
                cancels.addCancelReport(target, response);
            }
            if (response.type == ReportType.CANCELLED
                    && isOnOwnConnection(target, response)
                    && context.outcomes().isQueued(target)) {
                // A queued order that is cancelled gets no report of its own.
                context.outcomes().recordResponse(target, response);
            }
        }
    }

    private void recordAnswer(int index, Response response) {
        context.outcomes().recordResponse(index, response);
        Action action = requests.getAction(index);
        if (action == Action.ORDER) {
            orders.checkReportedTotal(index, response);
        } else if (action == Action.CANCEL
                && context.outcomes().isRejected(index)
                && Protocol.isTransient(response.reason)
                && context.isFullyObserved(index)) {
            context.addViolation(ViolationKind.REFUSED_CANCEL, index, "refused with " + response.reason);
        }
    }

    /** An account that uses several sites receives each report at all of them; only one connection sent the request. */
    private boolean isOnOwnConnection(int index, Response response) {
        return index >= 0 && response.site == requests.getSite(index);
    }

    private int findTarget(int index) {
        int target = context.index().findRequest(requests.getAccount(index), requests.getTargetId(index));
        boolean isValid =
                target != RequestIndex.NOT_FOUND && requests.getInstrument(target) == requests.getInstrument(index);
        return isValid ? target : RequestIndex.NOT_FOUND;
    }

    private PostingCheck getPosting(int index) {
        return postings.computeIfAbsent(index, _ -> new PostingCheck(context, index));
    }
}
