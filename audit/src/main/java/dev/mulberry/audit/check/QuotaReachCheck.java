package dev.mulberry.audit.check;

import dev.mulberry.audit.record.BookFields;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Protocol;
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
    private final LinkHealth linkHealth;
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
        final Order order;
        long filledQuantity;
        int crossedSeconds;

        @Nullable
        Holding crossingHolding;

        RestingOrder(Order order) {
            this.order = order;
        }
    }

    QuotaReachCheck(int site, ShardRecord record, Findings findings) {
        this.site = site;
        this.findings = findings;
        linkHealth = new LinkHealth(site);
        for (ShardRecord.SessionLog session : record.sessions()) {
            for (Observation observation : session.observations()) {
                if (observation instanceof Observation.Sent sent
                        && sent.site() == site
                        && !record.incidents().controls().restrictedAccountIds().contains(session.accountId())
                        && sent.request() instanceof Order order
                        && order.minQuantity() <= 1
                        && order.timeInForce() != TimeInForce.FOK) {
                    newOrders.putIfAbsent(new RequestName(session.accountId(), order.requestId()), order);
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
            case "RELEASE", "QUOTA_REQUESTED", "FIRM_QUOTA_REQUESTED", "FILLS_CLAIMED" ->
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
        Holding best = order == null ? null : findBestHolding(order, fill);
        if (order != null
                && best != null
                && TimeUnit.MILLISECONDS.toNanos(order.quotaWaitMillis()) > LinkHealth.MAX_ROUND_TRIP_NANOS) {
            findings.verifyRule(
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
            restingOrders.putIfAbsent(getName(event), new RestingOrder(order));
        }
    }

    private void checkRefusal(HistoryEvent expiry) {
        Order order = newOrders.remove(getName(expiry));
        Holding best = order == null ? null : findBestHolding(order, expiry);
        if (best != null) {
            Set<Long> seconds = refusalSeconds.computeIfAbsent(best.book().instrumentId(), _ -> new HashSet<>());
            seconds.add(expiry.wallNanos() / SECOND_NANOS);
            findings.verifyRule(
                    Rule.REFUSAL_FETCHES_QUOTA,
                    seconds.size() <= MAX_REFUSAL_SECONDS,
                    () -> expiry + " repeats refusals that fetched nothing of " + best);
        }
    }

    private void checkRestingOrder(RestingOrder resting, HistoryEvent now) {
        Holding best = findBestHolding(resting.order, now);
        resting.crossedSeconds = best == null || !best.equals(resting.crossingHolding) ? 0 : resting.crossedSeconds + 1;
        resting.crossingHolding = best;
        findings.verifyRule(
                Rule.NO_FILLABLE_ORDER_RESTS,
                resting.crossedSeconds <= MAX_CROSSED_SECONDS,
                () -> resting.order + " still rests against " + best + " at " + now);
    }

    /** Returns the best holding that {@code order} could certainly obtain at the time of {@code event}, or null. */
    private @Nullable Holding findBestHolding(Order order, HistoryEvent event) {
        BookSide side = new BookSide(order.instrument().id(), order.side() == Side.BUY);
        NavigableSet<Holding> book = getBook(side);
        while (!book.isEmpty()
                && cancelTimestamps.getOrDefault(book.first().name(), Long.MAX_VALUE)
                        < event.timestamp() + MAX_CANCEL_LEAD_NANOS) {
            removeHolding(book.first().name());
        }
        boolean isHalted = haltedInstrumentIds.contains(side.instrumentId())
                || haltedInstrumentIds.contains(Protocol.ALL_INSTRUMENTS);
        return linkHealth.isHealthy()
                        && !isHalted
                        && !book.isEmpty()
                        && book.first().rank() <= computeRank(side, order.price())
                ? book.first()
                : null;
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
