package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.runtime.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Checks, at the commit of each event, that the fills of a posting summed over all sites never exceed its last final
 * quantity, and that no site spends quota that it was not given.
 */
final class EscrowChecker {
    private record Limit(CommittedEvent source, long quantity) {}

    private static final class Posting {
        final List<CommittedEvent> fills = new ArrayList<>();
        /** An upper bound on each site's share: a transfer counts from its commit, and a reduction is ignored. */
        final long[] shareBounds = new long[NodeId.MAX_SITE_COUNT];

        /** The events that set a final quantity, oldest first. */
        final List<Limit> limits = new ArrayList<>();
    }

    private final Map<RequestKey, Posting> postings = new HashMap<>();
    private final CommittedLogs logs;

    EscrowChecker(CommittedLogs logs) {
        this.logs = logs;
    }

    void checkCommit(CommittedEvent committed) {
        switch (committed.event().getType()) {
            case POSTED -> checkPost(committed);
            case FILL -> checkFill(committed);
            case TRANSFER -> checkTransfer(committed);
            case PARK -> recordPark(committed.event());
            case AMENDED -> checkAmend(committed);
            case CANCELLED -> checkCancel(committed);
            default -> {}
        }
    }

    /** Returns the quantity of the fills that every site must know after convergence. */
    long getSurvivingFilledQuantity(RequestKey key) {
        return sumFills(getPosting(key), logs::mustSurvive);
    }

    private void checkPost(CommittedEvent committed) {
        Event event = committed.event();
        Posting posting = new Posting();
        long quantity = event.get(EventField.QUANTITY);
        posting.limits.add(new Limit(committed, quantity));
        Arrays.setAll(posting.shareBounds, site -> event.get(EventField.getQuantityField(site)));
        require(Arrays.stream(posting.shareBounds).sum() == quantity, "shares do not add up: %s", committed);
        postings.put(new RequestKey(event.getAccountId(), event.getRequestId()), posting);
    }

    private void checkFill(CommittedEvent committed) {
        Event event = committed.event();
        Posting posting =
                getPosting(new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID)));
        posting.fills.add(committed);
        checkNotOversold(posting, committed);
        spendShare(posting, event.get(EventField.QUANTITY), committed);
    }

    private void checkTransfer(CommittedEvent committed) {
        Event event = committed.event();
        for (int item = 0; item < event.getItemCount(); item++) {
            Posting posting = getItemPosting(event, item);
            spendShare(posting, event.getItemQuantity(item), committed);
            posting.shareBounds[event.getInt(EventField.SITE)] += event.getItemQuantity(item);
        }
    }

    /** Parked quota can reach any site, through a release or a fence. */
    private void recordPark(Event event) {
        for (int item = 0; item < event.getItemCount(); item++) {
            long[] shareBounds = getItemPosting(event, item).shareBounds;
            for (int site = 0; site < shareBounds.length; site++) {
                shareBounds[site] += event.getItemQuantity(item);
            }
        }
    }

    private void checkAmend(CommittedEvent committed) {
        Posting posting = getTargetPosting(committed.event());
        long quantity = committed.event().get(EventField.QUANTITY);
        posting.shareBounds[committed.id().origin()] += quantity;
        posting.limits.add(new Limit(committed, quantity));
        checkNotOversold(posting, committed);
    }

    private void checkCancel(CommittedEvent committed) {
        Event event = committed.event();
        if (event.getReason() == Reason.NONE && event.get(EventField.POSTING_SITE) != Event.UNKNOWN_SITE) {
            Posting posting = getTargetPosting(event);
            long filled = sumFills(posting, fill -> isVisibleTo(committed, fill));
            posting.limits.add(new Limit(committed, filled));
            require(
                    event.get(EventField.FILLED_QUANTITY) == filled,
                    "final cancel does not report the filled quantity %d: %s",
                    filled,
                    committed);
        }
    }

    /** A lost site's unconfirmed fills count against its in-doubt quota, and not against a later reduction. */
    private void checkNotOversold(Posting posting, CommittedEvent cause) {
        long quantity = posting.limits.stream()
                .filter(limit -> isVisibleTo(cause, limit.source))
                .toList()
                .getLast()
                .quantity;
        long filled = sumFills(posting, logs::mustSurvive);
        require(
                filled <= quantity || logs.isFromLostSite(cause),
                "oversell: %d of %d filled after %s",
                filled,
                quantity,
                cause);
        long maxQuantity = findMaxLimit(posting, logs::mustSurvive) + computeVoidIssuedQuantity(posting);
        long accepted = sumFills(posting, _ -> true);
        require(
                accepted <= maxQuantity,
                "oversell with a lost site's fills: %d of %d after %s",
                accepted,
                maxQuantity,
                cause);
    }

    /**
     * Returns the most that requests can have added which ran only at a lost site. One that also ran at a survivor
     * counts once.
     */
    private long computeVoidIssuedQuantity(Posting posting) {
        long voidQuantity = findMaxLimit(
                posting,
                source -> !logs.mustSurvive(source)
                        && source.event().getType() != EventType.CANCELLED
                        && posting.limits.stream()
                                .noneMatch(other -> logs.mustSurvive(other.source)
                                        && other.source.event().getRequestId()
                                                == source.event().getRequestId()));
        long baseQuantity = logs.mustSurvive(posting.limits.getFirst().source)
                ? posting.limits.stream().mapToLong(Limit::quantity).min().orElseThrow()
                : 0;
        return Math.max(0, voidQuantity - baseQuantity);
    }

    /** A site that was retired while it still runs continues from its own events, which the others never see. */
    private boolean isVisibleTo(CommittedEvent observer, CommittedEvent event) {
        return logs.mustSurvive(event)
                || (logs.isFromLostSite(observer)
                        && event.id().origin() == observer.id().origin());
    }

    private static void spendShare(Posting posting, long quantity, CommittedEvent cause) {
        int site = cause.id().origin();
        require(
                quantity > 0 && quantity <= posting.shareBounds[site],
                "site spends %d but holds at most %d: %s",
                quantity,
                posting.shareBounds[site],
                cause);
        posting.shareBounds[site] -= quantity;
    }

    private static long findMaxLimit(Posting posting, Predicate<CommittedEvent> isCounted) {
        return posting.limits.stream()
                .filter(limit -> isCounted.test(limit.source))
                .mapToLong(Limit::quantity)
                .max()
                .orElse(0);
    }

    private static long sumFills(Posting posting, Predicate<CommittedEvent> isCounted) {
        return posting.fills.stream()
                .filter(isCounted)
                .mapToLong(fill -> fill.event().get(EventField.QUANTITY))
                .sum();
    }

    private Posting getItemPosting(Event event, int item) {
        return getPosting(new RequestKey(event.getItemAccountId(item), event.getItemRequestId(item)));
    }

    private Posting getTargetPosting(Event event) {
        return getPosting(new RequestKey(event.getAccountId(), event.getTargetRequestId()));
    }

    private Posting getPosting(RequestKey key) {
        Posting posting = postings.get(key);
        if (posting == null) {
            throw new Violation("event refers to a posting that was never posted: " + key);
        }
        return posting;
    }
}
