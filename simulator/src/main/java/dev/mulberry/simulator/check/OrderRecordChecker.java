package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.PassOverCause;
import dev.mulberry.engine.event.Trailer;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks that a request's first event has what the client sent, and that each fill names the best price that it passed
 * over.
 */
final class OrderRecordChecker {
    private static final int FIRST_RULES_VERSION = 6;

    /** Processes whose ids collide can send different requests under one. */
    private final Map<RequestKey, List<Request>> copiesByRequest = new HashMap<>();

    /** Such a posting stops trading at its timeout, before an event says so. */
    private final Set<RequestKey> postingsWithTimeout = new HashSet<>();

    void recordRequest(int accountId, Request request) {
        if (request instanceof Order || request instanceof Post) {
            copiesByRequest
                    .computeIfAbsent(new RequestKey(accountId, request.requestId()), _ -> new ArrayList<>())
                    .add(request);
        }
    }

    /**
     * @param permittedPostings the instrument's postings that the event's account may trade, as the origin has them
     *     after the event
     */
    void checkCommit(CommittedEvent committed, int rulesVersion, Supplier<List<PostingQuota>> permittedPostings) {
        Event event = committed.event();
        RequestKey key = new RequestKey(event.getAccountId(), event.getRequestId());
        if (event.getType() == EventType.POSTED && event.get(EventField.SUSPEND_AFTER_MILLIS) > 0) {
            postingsWithTimeout.add(key);
        }
        Trailer trailer = Trailer.decode(event);
        if (rulesVersion < FIRST_RULES_VERSION) {
            require(trailer.equals(Trailer.EMPTY), "earlier rules logged a trailer in %s", committed);
            return;
        }
        boolean isFirst = RequestChecker.isStart(event) || event.getType() == EventType.REJECTED;
        List<Trailer> expectedRecords = isFirst
                ? copiesByRequest.getOrDefault(key, List.of()).stream()
                        .map(copy -> describeCopy(copy, event.getType()))
                        .toList()
                : List.of();
        Trailer record = new Trailer(trailer.terms(), 0, null, trailer.clientReference(), "");
        if (expectedRecords.isEmpty()) {
            require(
                    trailer.clientReference().equals(ClientReference.NONE) && (isFirst || trailer.terms() == null),
                    "%s is no first event, and has %s",
                    committed,
                    trailer);
        } else {
            require(
                    expectedRecords.contains(record),
                    "%s records %s, expected one of %s",
                    committed,
                    record,
                    expectedRecords);
        }
        if (event.getType() == EventType.FILL && trailer.passOverCause() != PassOverCause.SEARCH_LIMIT) {
            checkBestPrice(committed, trailer.bestPrice(), permittedPostings.get());
        }
    }

    private static Trailer describeCopy(Request copy, EventType firstType) {
        if (copy instanceof Order order) {
            Trailer.OrderOptions options = new Trailer.OrderOptions(
                    order.timeInForce(), order.minQuantity(), order.quotaWaitMillis(), order.priceProtectionBps());
            return new Trailer(
                    new Trailer.Terms(order.side(), order.price(), order.quantity(), options),
                    0,
                    null,
                    order.clientReference(),
                    "");
        }
        Post post = (Post) copy;
        Trailer.Terms terms = new Trailer.Terms(post.side(), post.price(), post.quantity(), null);
        return new Trailer(firstType == EventType.POSTED ? null : terms, 0, null, post.clientReference(), "");
    }

    private void checkBestPrice(CommittedEvent fill, long recordedPrice, List<PostingQuota> postings) {
        Side side = fill.event().getSide();
        long fillPrice = fill.event().get(EventField.PRICE);
        require(
                recordedPrice == 0
                        || streamBetterPostings(postings, side, fillPrice)
                                .anyMatch(posting -> posting.price() == recordedPrice),
                "%s records the better price %d, which no posting that it may trade has",
                fill,
                recordedPrice);
        streamBetterPostings(postings, side, recordedPrice == 0 ? fillPrice : recordedPrice)
                .forEach(posting -> require(
                        postingsWithTimeout.contains(new RequestKey(posting.accountId(), posting.requestId())),
                        "%s does not record that it passed over %s",
                        fill,
                        posting));
    }

    private static Stream<PostingQuota> streamBetterPostings(List<PostingQuota> postings, Side orderSide, long price) {
        return postings.stream()
                .filter(posting -> posting.side() != orderSide && posting.state() == PostingState.ACTIVE)
                .filter(posting -> posting.issued() > posting.filled() + posting.retired() + posting.inDoubt())
                .filter(posting -> orderSide == Side.BUY ? posting.price() < price : posting.price() > price);
    }
}
