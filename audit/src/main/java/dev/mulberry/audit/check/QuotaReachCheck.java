package dev.mulberry.audit.check;

import dev.mulberry.audit.record.BookFields;
import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a site with healthy links uses the quota that it holds, its reserve included: it fills no new order at a
 * much worse price, does not keep refusing orders, and leaves none resting.
 *
 * <p>Holdings are lower bounds. Only postings and orders without a minimum are checked.
 */
final class QuotaReachCheck implements SiteReplay.Listener {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double BPS_PER_UNIT = 10_000;

    /** A cancel takes effect this long before its timestamp at most, when it overtakes its log. */
    private static final long MAX_CANCEL_LEAD_NANOS = 2 * SECOND_NANOS;

    /** A resting order's requests are up to 5 s apart. */
    private static final int MAX_CROSSED_SECONDS = 7;

    private static final int MAX_REFUSAL_SECONDS = 2;

    private record RequestName(int accountId, long requestId) {}

    private record BookSide(int instrumentId, boolean isOffer) {}

    /** This site's share plus reserve of a posting. On either side, a lower {@code rank} is a better price. */
    private record Holding(RequestName name, BookSide book, long rank, long quantity) {}

    private final int site;
    private final Findings findings;
    private final Controls controls;
    private final LinkHealth linkHealth;

    /** The expiries that are not for lack of quota, which {@link DailyLimitCheck} judges. */
    private final Set<EventId> limitExpiryIds = new HashSet<>();

    private final Map<RequestName, Long> cancelTimestamps = new HashMap<>();
    private final Map<RequestName, Holding> holdings = new HashMap<>();
    private final Map<BookSide, NavigableSet<Holding>> books = new HashMap<>();
    private final Set<Integer> haltedInstrumentIds = new HashSet<>();

    /** The orders that have neither queued nor rested. */
    private final Map<RequestName, Order> newOrders = new HashMap<>();

    private final Map<RequestName, RestingOrder> restingOrders = new HashMap<>();

    /** By instrument, the seconds that had a refusal since this site last filled or fetched anything. */
    private final Map<Integer, Set<Long>> refusalSeconds = new HashMap<>();

    private long nextSampleNanos;

    private static final class RestingOrder {
        final int accountId;
        final Order order;
        long filledQuantity;
        int crossedSeconds;

        @Nullable
        Holding crossingHolding;

        RestingOrder(int accountId, Order order) {
            this.accountId = accountId;
            this.order = order;
        }
    }

    QuotaReachCheck(int site, ShardRecord record, Findings findings) {
        this.site = site;
        this.findings = findings;
        controls = record.incidents().controls();
        linkHealth = new LinkHealth(site);
        for (ShardRecord.SessionLog session : record.sessions()) {
            for (Observation observation : session.observations()) {
                if (observation instanceof Observation.Sent sent
                        && sent.site() == site
                        && sent.request() instanceof Order order
                        && order.minQuantity() <= 1
                        && order.timeInForce() != TimeInForce.FOK) {
                    newOrders.putIfAbsent(new RequestName(session.accountId(), order.requestId()), order);
                } else if (observation instanceof Observation.Received received
                        && received.report().reason() == Reason.DAILY_VALUE_LIMIT) {
                    limitExpiryIds.add(received.report().eventId());
                }
            }
        }
        for (HistoryEvent event : record.history()) {
            if (event.type().startsWith("CANCEL")) {
                cancelTimestamps.putIfAbsent(getTarget(event), event.timestamp());
            }
        }
    }

    @Override
    public void onEvent(HistoryEvent event) {
        linkHealth.onEvent(event);
        if (event.eventId().origin() == site) {
            applyLocalEvent(event);
        }
        BookFields fields = event.book();
        switch (event.type()) {
            case "POSTED" -> {
                if (fields.minQuantity() <= 1) {
                    holdings.put(
                            getName(event),
                            new Holding(
                                    getName(event),
                                    new BookSide(fields.instrumentId(), fields.side() == Side.SELL),
                                    0,
                                    0));
                    updateHolding(getName(event), event.price(), fields.getQuantity(site));
                }
            }
            case "REPRICED", "AMENDED" -> updateHolding(getTarget(event), event.price(), -fields.getQuantity(site));
            case "REDUCTION_STARTED" -> removeHolding(getTarget(event));
            case "SUSPENDED" -> removeHolding(getName(event));
            case "TRANSFER", "RELEASE" -> {
                int sign = (fields.site() == site ? 1 : 0) - (event.eventId().origin() == site ? 1 : 0);
                fields.listItems()
                        .forEach(item -> updateHolding(
                                new RequestName(item.postingAccountId(), item.postingRequestId()),
                                Protocol.UNCHANGED,
                                sign * item.quantity()));
            }
            case "FENCE_VOTE", "ROLLOVER", "SITE_RETIRED", "SITE_JOINED" -> {
                // Reserves may change hands, and releases become void, without an event that names a posting.
                holdings.clear();
                books.clear();
                linkHealth.recordFault();
            }
            default -> {}
        }
    }

    private void applyLocalEvent(HistoryEvent event) {
        int instrumentId = event.book().instrumentId();
        switch (event.type()) {
            case "FILL" -> applyFill(event);
            case "RELEASE", "QUOTA_REQUESTED", "FIRM_QUOTA_REQUESTED", "FILLS_CLAIMED", "EARLIER_FILLS_CLAIMED" ->
                refusalSeconds.remove(instrumentId);
            case "ORDER_QUEUED" -> newOrders.remove(getName(event));
            case "ORDER_RESTING" -> {
                trackDayOrder(event);
                newOrders.remove(getName(event));
            }
            case "ORDER_EXPIRED" -> {
                restingOrders.remove(getName(event));
                checkRefusal(event);
            }
            case "ORDER_CANCELLED" -> restingOrders.remove(getTarget(event));
            case "TRADING_HALTED" -> haltedInstrumentIds.add(instrumentId);
            case "TRADING_RESUMED" -> haltedInstrumentIds.remove(instrumentId);
            default -> {}
        }
        if (event.wallNanos() >= nextSampleNanos) {
            nextSampleNanos = event.wallNanos() + SECOND_NANOS;
            restingOrders.values().forEach(resting -> checkRestingOrder(resting, event));
        }
    }

    private void applyFill(HistoryEvent fill) {
        Order order = newOrders.get(getName(fill));
        PermissionFilter filter = new PermissionFilter(controls, fill.accountId());
        Holding best = order == null ? null : findBestHolding(filter, order, fill);
        if (order != null
                && best != null
                && TimeUnit.MILLISECONDS.toNanos(order.quotaWaitMillis()) > LinkHealth.MAX_ROUND_TRIP_NANOS) {
            filter.verifyRule(
                    findings,
                    Rule.PRICE_IS_PROTECTED,
                    computeRank(best.book(), fill.price()) - best.rank()
                            <= Math.abs(best.rank()) / BPS_PER_UNIT * order.priceProtectionBps(),
                    () -> fill + " of " + order + " passed over " + best);
        }
        updateHolding(
                new RequestName(fill.postingAccountId(), fill.postingRequestId()),
                Protocol.UNCHANGED,
                -fill.quantity());
        refusalSeconds.remove(fill.book().instrumentId());
        trackDayOrder(fill);
        restingOrders.computeIfPresent(getName(fill), (_, resting) -> {
            resting.filledQuantity += fill.quantity();
            return resting.filledQuantity < resting.order.quantity() ? resting : null;
        });
    }

    private void trackDayOrder(HistoryEvent event) {
        Order order = newOrders.get(getName(event));
        if (order != null && order.timeInForce() == TimeInForce.DAY) {
            restingOrders.putIfAbsent(getName(event), new RestingOrder(event.accountId(), order));
        }
    }

    private void checkRefusal(HistoryEvent expiry) {
        Order order = newOrders.remove(getName(expiry));
        PermissionFilter filter = new PermissionFilter(controls, expiry.accountId());
        Holding best = order == null || limitExpiryIds.contains(expiry.eventId())
                ? null
                : findBestHolding(filter, order, expiry);
        if (best != null) {
            Set<Long> seconds = refusalSeconds.computeIfAbsent(best.book().instrumentId(), _ -> new HashSet<>());
            seconds.add(expiry.wallNanos() / SECOND_NANOS);
            filter.verifyRule(
                    findings,
                    Rule.REFUSAL_FETCHES_QUOTA,
                    seconds.size() <= MAX_REFUSAL_SECONDS,
                    () -> expiry + " repeats refusals that fetched nothing of " + best);
        }
    }

    private void checkRestingOrder(RestingOrder resting, HistoryEvent now) {
        PermissionFilter filter = new PermissionFilter(controls, resting.accountId);
        Holding best = findBestHolding(filter, resting.order, now);
        resting.crossedSeconds = best == null || !best.equals(resting.crossingHolding) ? 0 : resting.crossedSeconds + 1;
        resting.crossingHolding = best;
        if (!linkHealth.isHealthy()) {
            findings.recordWaiver(Rule.NO_FILLABLE_ORDER_RESTS);
            return;
        }
        filter.verifyRule(
                findings,
                Rule.NO_FILLABLE_ORDER_RESTS,
                resting.crossedSeconds <= MAX_CROSSED_SECONDS,
                () -> resting.order + " still rests against " + best + " at " + now);
    }

    /** Returns the best holding that {@code order} could certainly obtain at the time of {@code event}, or null. */
    private @Nullable Holding findBestHolding(PermissionFilter filter, Order order, HistoryEvent event) {
        BookSide side = new BookSide(order.instrument().id(), order.side() == Side.BUY);
        NavigableSet<Holding> book = getBook(side);
        while (!book.isEmpty() && mayBeCancelled(book.first(), event)) {
            removeHolding(book.first().name());
        }
        boolean isHalted = haltedInstrumentIds.contains(side.instrumentId())
                || haltedInstrumentIds.contains(Protocol.ALL_INSTRUMENTS);
        if (!linkHealth.isHealthy() || isHalted) {
            return null;
        }
        return book.stream()
                .takeWhile(holding -> holding.rank() <= computeRank(side, order.price()))
                .filter(holding -> !mayBeCancelled(holding, event)
                        && filter.isAllowed(holding.name().accountId()))
                .findFirst()
                .orElse(null);
    }

    private boolean mayBeCancelled(Holding holding, HistoryEvent event) {
        return cancelTimestamps.getOrDefault(holding.name(), Long.MAX_VALUE)
                < event.timestamp() + MAX_CANCEL_LEAD_NANOS;
    }

    private void updateHolding(RequestName name, long price, long quantityChange) {
        Holding old = holdings.get(name);
        if (old != null) {
            Holding updated = new Holding(
                    name,
                    old.book(),
                    price == Protocol.UNCHANGED ? old.rank() : computeRank(old.book(), price),
                    Math.max(0, old.quantity() + quantityChange));
            removeHolding(name);
            holdings.put(name, updated);
            if (updated.quantity() > 0) {
                getBook(old.book()).add(updated);
            }
        }
    }

    private void removeHolding(RequestName name) {
        Holding holding = holdings.remove(name);
        if (holding != null) {
            getBook(holding.book()).remove(holding);
        }
    }

    private NavigableSet<Holding> getBook(BookSide side) {
        return books.computeIfAbsent(
                side,
                _ -> new TreeSet<>(Comparator.comparingLong(Holding::rank)
                        .thenComparing(
                                Holding::name,
                                Comparator.comparingLong(RequestName::requestId)
                                        .thenComparingInt(RequestName::accountId))));
    }

    private static long computeRank(BookSide side, long price) {
        return side.isOffer() ? price : -price;
    }

    private static RequestName getName(HistoryEvent event) {
        return new RequestName(event.accountId(), event.requestId());
    }

    private static RequestName getTarget(HistoryEvent event) {
        return new RequestName(event.accountId(), event.book().targetRequestId());
    }
}
