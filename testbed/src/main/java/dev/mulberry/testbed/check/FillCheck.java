package dev.mulberry.testbed.check;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Checks that the trader, the dealer and the history each hold every fill of one shard once, with equal terms. */
final class FillCheck {
    private final CheckContext context;
    private final StreamCheck streams;
    private final RequestTable requests;
    private final long verificationStartNanos;
    private final boolean isHistoryUnreadable;
    private final List<Fill> fills = new ArrayList<>();
    private final List<Long2ObjectHashMap<Fill>> fillsByOriginAndPosition = Stream.generate(
                    Long2ObjectHashMap<Fill>::new)
            .limit(Protocol.MAX_SITE_COUNT)
            .toList();

    FillCheck(CheckContext context, StreamCheck streams) {
        this.context = context;
        this.streams = streams;
        requests = context.requests();
        isHistoryUnreadable = context.isHistoryUnreadable();
        verificationStartNanos = context.record().generators().stream()
                .mapToLong(generator -> generator.verification().startNanos())
                .min()
                .orElseThrow();
    }

    List<Fill> getFills() {
        return fills;
    }

    /** Merges one view of a fill into the others. Returns null if it does not pair an order with a posting. */
    @Nullable
    Fill mergeFill(Response response) {
        int ownIndex = context.index().findRequest(response.account, response.requestId);
        int otherIndex = context.index().findRequest(response.counterpartyAccount, response.otherRequestId);
        int orderIndex = response.maker ? otherIndex : ownIndex;
        int postingIndex = response.maker ? ownIndex : otherIndex;
        Fill fill = fillsByOriginAndPosition.get(response.origin).get(response.position);
        if (fill == null) {
            fill = new Fill(response, orderIndex, postingIndex);
            if (!isValidMatch(fill, response)) {
                context.violations()
                        .add(
                                ViolationKind.UNEXPECTED_RESPONSE,
                                fill
                                        + " does not pair an order of its site with an opposite posting of its instrument");
                return null;
            }
            fillsByOriginAndPosition.get(response.origin).put(response.position, fill);
            fills.add(fill);
            if (orderIndex != RequestIndex.NOT_FOUND
                    && postingIndex != RequestIndex.NOT_FOUND
                    && context.record()
                            .description()
                            .toRelationships()
                            .isBlocked(requests.getAccount(postingIndex), requests.getAccount(orderIndex))) {
                context.addViolation(
                        ViolationKind.BLOCKED_COUNTERPARTY, orderIndex, "its firm is blocked, but it has " + fill);
            }
        } else if (fill.orderIndex != orderIndex
                || fill.postingIndex != postingIndex
                || fill.price != response.price
                || fill.quantity != response.quantity
                || fill.timestamp != response.timestamp) {
            context.violations()
                    .add(ViolationKind.INCONSISTENT_REPORTS, fill + " has other terms in a later " + response.kind);
        }
        markReceipt(fill, response);
        return fill;
    }

    /** Checks that the fill reached everyone who must hold it, and returns false if it was lost with its site. */
    boolean checkDelivery(Fill fill) {
        if (fill.inHistory) {
            if (fill.acceptedNanos == Outcomes.NEVER && context.isFullyObserved(fill.orderIndex)) {
                addUnreportedFill(fill.orderIndex, fill);
            }
            if (fill.dealerSites == 0 && context.isFullyObserved(fill.postingIndex)) {
                addUnreportedFill(fill.postingIndex, fill);
            }
            return true;
        }
        if (isHistoryUnreadable) {
            return true;
        }
        boolean mustSurvive = fill.confirmed || !context.lostSites().contains((int) fill.origin);
        if (mustSurvive && fill.precedesVerification) {
            context.violations()
                    .add(
                            ViolationKind.LOST_FILL,
                            (fill.confirmed ? "confirmed " : "accepted ") + fill + " is not in the history");
        }
        return mustSurvive;
    }

    private void addUnreportedFill(int requestIndex, Fill fill) {
        String problem = streams.hasPassedFill(requestIndex, fill) ? "skipped " : "ended before ";
        context.addViolation(ViolationKind.UNREPORTED_FILL, requestIndex, "the account's reports " + problem + fill);
    }

    private boolean isValidMatch(Fill fill, Response response) {
        if (fill.quantity <= 0
                || !isValidParty(fill.orderIndex, Action.ORDER, response)
                || !isValidParty(fill.postingIndex, Action.POST, response)) {
            return false;
        }
        if (fill.orderIndex == RequestIndex.NOT_FOUND) {
            return true;
        }
        return requests.getSite(fill.orderIndex) == fill.origin
                && (fill.postingIndex == RequestIndex.NOT_FOUND
                        || requests.getSide(fill.orderIndex) != requests.getSide(fill.postingIndex));
    }

    private boolean isValidParty(int index, Action expectedAction, Response response) {
        if (index == RequestIndex.NOT_FOUND) {
            return context.record().description().mayHaveEarlierRequests();
        }
        return requests.getAction(index) == expectedAction
                && requests.getInstrument(index) == response.instrument
                && context.record().getShard(index) == response.shard;
    }

    private void markReceipt(Fill fill, Response response) {
        if (response.kind == Response.Kind.HISTORY_FILL) {
            fill.inHistory = true;
            return;
        }
        fill.precedesVerification |= response.receivedNanos < verificationStartNanos;
        fill.confirmed |= response.site != response.origin;
        int siteBit = 1 << response.site;
        if (((response.maker ? fill.dealerSites : fill.traderSites) & siteBit) != 0) {
            context.violations()
                    .add(
                            ViolationKind.DUPLICATE_FILL,
                            context.record().schedule().accounts().get(response.account) + " received " + fill
                                    + " twice");
        }
        if (response.maker) {
            fill.dealerSites = (byte) (fill.dealerSites | siteBit);
        } else {
            fill.traderSites = (byte) (fill.traderSites | siteBit);
        }
    }
}
