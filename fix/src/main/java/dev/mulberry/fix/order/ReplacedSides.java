package dev.mulberry.fix.order;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what trades after a quote's answer within the quote's size, although other sites fill the sides that it
 * replaces until they have imported their cancels.
 *
 * <p>Normally those cancels are final after one round trip, and the answer just waits for them. For one that is
 * overdue, a query measures the {@link Exposure} at the sites that lack it. That much is withheld from the current side
 * and from later ones, until the cancel is final.
 *
 * <p>A dealer who quotes several times before a partition is detected can have more than its size on the way to the
 * unreachable site. So that it can still trade, only the peak exposure is then withheld, and the answer waits.
 */
final class ReplacedSides {
    /** Several round trips. */
    private static final long OVERDUE_MICROS = 500_000;

    private static final int STALLED_SECONDS = 2;
    private static final int MAX_RUNNING_QUERY_COUNT = 32;

    private record Key(Instrument instrument, Side side) {
        static Key of(Terms terms) {
            return new Key(terms.instrument(), terms.side());
        }
    }

    /** The replaced postings of one instrument and side whose cancels are not final. */
    private static final class Predecessors {
        /** For each posting without a measurement, the time of its replacement, as a request id. */
        private final Map<Long, Long> replacementMicrosById = new LinkedHashMap<>();

        private final ExposureSet exposures = new ExposureSet();

        /** The last request with which the current side was reduced or cancelled. */
        private @Nullable FixRequest correction;

        /** The last side whose size the total exposure has exceeded. The heal does not reduce it on its way down. */
        private long exceededSideId;

        /** The side that the last call of {@link #pollStalledSides} found waiting, and how many calls in a row did. */
        private long waitingSideId;

        private int waitingSeconds;
    }

    private final Map<Key, Predecessors> predecessorsByKey = new HashMap<>();

    /**
     * What unreachable sites hold of the current sides. With it, even the first replacement in a partition is reduced.
     */
    private final Map<Long, Exposure> exposuresByCurrentId = new HashMap<>();

    /** The sides for which {@link #checkSizeOrSubscribe} has returned false, oldest first. */
    private final Map<Key, Set<Long>> awaitedIdsByKey = new HashMap<>();

    private final Set<Key> dueKeys = new LinkedHashSet<>();
    private final Set<Key> queriedKeys = new HashSet<>();
    private final OrderStore orders;
    private final VenueRequests venue;
    private final VenueSession venueSession;
    private final SiteNotices sites;
    private final StepQueue reportSteps;
    private final LongConsumer sideListener;

    /** @param sideListener receives the id of a side that has come within its size */
    ReplacedSides(
            OrderStore orders,
            VenueRequests venue,
            VenueSession venueSession,
            SiteNotices sites,
            StepQueue reportSteps,
            LongConsumer sideListener) {
        this.orders = orders;
        this.venue = venue;
        this.venueSession = venueSession;
        this.sites = sites;
        this.reportSteps = reportSteps;
        this.sideListener = sideListener;
    }

    /** Returns a task that finds the replaced sides of earlier connections. */
    PagedTask resumeTracking() {
        return orders.scanOpenOrders(order -> {
            if (order.quote() != null && !isLastSide(Key.of(order.terms()), order)) {
                trackPredecessor(order);
            }
        });
    }

    /** Records that a side with {@code terms} replaces the last one, and returns the quantity to post. */
    long beginReplacement(Terms terms) throws RequestRefusal {
        Key key = Key.of(terms);
        FixOrder last = findLastSide(key);
        if (last != null && last.canFill()) {
            trackPredecessor(last);
        }
        Predecessors predecessors = predecessorsByKey.get(key);
        if (predecessors == null) {
            return terms.quantity();
        }
        ExposureSet exposures = predecessors.exposures;
        long withheldQuantity = isTradable(terms.quantity() - exposures.getTotalQuantity(), terms)
                ? exposures.getTotalQuantity()
                : exposures.computePeakQuantity();
        if (withheldQuantity > 0 && !isTradable(terms.quantity() - withheldQuantity, terms)) {
            throw new RequestRefusal(
                    Reason.UNAVAILABLE,
                    "another site may still fill " + withheldQuantity
                            + " of an earlier quote, which leaves too little of the size " + terms.quantity());
        }
        return terms.quantity() - withheldQuantity;
    }

    /**
     * Returns whether {@code side} and its predecessors can together fill no more than its quote's size from now on. If
     * not, the listener is called once that holds.
     */
    boolean checkSizeOrSubscribe(FixOrder side) {
        if (isWithinSize(side)) {
            return true;
        }
        awaitedIdsByKey
                .computeIfAbsent(Key.of(side.terms()), _ -> new LinkedHashSet<>())
                .add(side.id());
        return false;
    }

    /** A side that a later quote has replaced has no size to keep, even if it had ended before. */
    private boolean isWithinSize(FixOrder side) {
        Key key = Key.of(side.terms());
        Predecessors predecessors = predecessorsByKey.get(key);
        FixOrder.QuoteSide quote = Objects.requireNonNull(side.quote());
        if (predecessors == null || quote.withdrawn() || quote.rejected() || !isLastSide(key, side)) {
            return true;
        }
        long ownQuantity = side.canFill() ? side.terms().quantity() : 0;
        return predecessors.replacementMicrosById.isEmpty()
                && (quote.size() == 0 || ownQuantity + predecessors.exposures.getTotalQuantity() <= quote.size());
    }

    /** Call after any change to the order or to one of its requests. */
    void onOrderChanged(long orderId) {
        FixOrder order =
                predecessorsByKey.isEmpty() ? null : orders.findOrder(orderId).orElse(null);
        if (order == null || order.quote() == null) {
            return;
        }
        Key key = Key.of(order.terms());
        Predecessors predecessors = predecessorsByKey.get(key);
        if (predecessors == null) {
            return;
        }
        if (!order.canFill()) {
            predecessors.replacementMicrosById.remove(orderId);
            predecessors.exposures.removeExposure(orderId);
        }
        if (predecessors.replacementMicrosById.isEmpty() && predecessors.exposures.isEmpty()) {
            predecessorsByKey.remove(key);
        }
        reviewLastSide(key);
    }

    /** Returns a task that measures what the unreachable sites hold of the current sides. */
    PagedTask onReachabilityChanged() {
        exposuresByCurrentId.clear();
        if (sites.listUnreachableSites().isEmpty()) {
            return PagedTask.of(() -> {});
        }
        return orders.scanOpenOrders(order -> {
                    if (order.isCurrentQuote()) {
                        dueKeys.add(Key.of(order.terms()));
                    }
                })
                .andThen(PagedTask.of(this::startQueries));
    }

    /** Call once a second. */
    void measureOverdueSides() {
        predecessorsByKey.keySet().stream()
                .filter(key -> streamOverdueSides(key).findAny().isPresent())
                .forEach(dueKeys::add);
        startQueries();
    }

    /**
     * Call once a second. Returns each live side once whose answer has outlasted a reduction's round trip, and so waits
     * for the heal or the next quote.
     */
    List<FixOrder> pollStalledSides() {
        List<FixOrder> stalledSides = new ArrayList<>();
        predecessorsByKey.forEach((key, predecessors) -> {
            FixOrder side =
                    awaitedIdsByKey.containsKey(key) && !predecessors.exposures.isEmpty() ? findLastSide(key) : null;
            if (side != null && side.isCurrentQuote() && !isWithinSize(side)) {
                predecessors.waitingSeconds =
                        predecessors.waitingSideId == side.id() ? predecessors.waitingSeconds + 1 : 1;
                predecessors.waitingSideId = side.id();
                if (predecessors.waitingSeconds == STALLED_SECONDS) {
                    stalledSides.add(side);
                }
            }
        });
        return stalledSides;
    }

    private void trackPredecessor(FixOrder side) {
        Predecessors predecessors = predecessorsByKey.computeIfAbsent(Key.of(side.terms()), _ -> new Predecessors());
        predecessors.replacementMicrosById.putIfAbsent(side.id(), venueSession.nextRequestId());
        Exposure exposure = exposuresByCurrentId.remove(side.id());
        if (exposure != null) {
            predecessors.exposures.addExposure(side.id(), exposure);
        }
    }

    /** A posting's quota can still move until this site has applied its cancel. */
    private Stream<FixOrder> streamOverdueSides(Key key) {
        Predecessors predecessors = predecessorsByKey.get(key);
        if (predecessors == null || predecessors.replacementMicrosById.isEmpty()) {
            return Stream.empty();
        }
        long limitMicros = venueSession.nextRequestId() - OVERDUE_MICROS;
        return predecessors.replacementMicrosById.entrySet().stream()
                .takeWhile(entry -> entry.getValue() <= limitMicros)
                .flatMap(entry -> orders.findOrder(entry.getKey()).stream())
                .filter(order -> order.state() == FixOrder.State.PENDING_CANCEL);
    }

    private void startQueries() {
        for (var keys = dueKeys.iterator(); keys.hasNext() && queriedKeys.size() < MAX_RUNNING_QUERY_COUNT; ) {
            Key key = keys.next();
            if (queriedKeys.add(key)) {
                keys.remove();
                startQuery(key);
            }
        }
    }

    /**
     * The result queues behind the reports that precede it. The next call of {@link #measureOverdueSides} repeats a
     * failed query.
     */
    private void startQuery(Key key) {
        List<FixOrder> overdueSides = streamOverdueSides(key).toList();
        CompletableFuture<List<Integer>> pendingSites = queryPendingSites(overdueSides);
        var _ = pendingSites
                .thenCompose(_ -> venueSession.getQuota(key.instrument()))
                .whenComplete((quotas, failure) -> reportSteps.addStep(() -> {
                    queriedKeys.remove(key);
                    if (failure == null) {
                        recordMeasurement(key, overdueSides, pendingSites.join(), quotas);
                    }
                    startQueries();
                }));
    }

    /** Returns a future for the sites that may lack the cancel of one of {@code sides}. */
    private CompletableFuture<List<Integer>> queryPendingSites(List<FixOrder> sides) {
        int localSite = venue.getLogon().getSite();
        List<EventId> cancelEventIds = sides.stream()
                .flatMap(side ->
                        Stream.ofNullable(Objects.requireNonNull(side.quote()).cancelEventId()))
                // A cancel that a clock fault defers is reported without a position.
                .filter(eventId -> eventId.origin() == localSite && eventId.position() != LogPosition.START)
                .toList();
        if (sides.isEmpty() || cancelEventIds.size() < sides.size()) {
            return CompletableFuture.completedFuture(
                    IntStream.range(0, venue.getLogon().siteCount())
                            .filter(site -> site != localSite)
                            .boxed()
                            .toList());
        }
        return venueSession.getPendingSites(cancelEventIds.stream()
                .max(Comparator.comparingLong(EventId::position))
                .orElseThrow());
    }

    private void recordMeasurement(
            Key key, List<FixOrder> overdueSides, List<Integer> pendingSites, List<PostingQuota> quotas) {
        Map<Long, PostingQuota> quotasById = new HashMap<>();
        quotas.forEach(quota -> quotasById.put(quota.requestId(), quota));
        Predecessors predecessors = predecessorsByKey.get(key);
        for (FixOrder side : overdueSides) {
            if (predecessors != null && predecessors.replacementMicrosById.remove(side.id()) != null) {
                predecessors.exposures.addExposure(
                        side.id(), measureExposure(side, quotasById.get(side.id()), pendingSites));
            }
        }
        FixOrder last = findLastSide(key);
        if (last != null && last.isCurrentQuote() && quotasById.containsKey(last.id())) {
            PostingQuota quota = quotasById.get(last.id());
            if (!sites.listUnreachableSites().isEmpty()) {
                exposuresByCurrentId.put(last.id(), measureExposure(last, quota, sites.listUnreachableSites()));
            }
            // A reduction below what the pending sites hold would freeze the side until the heal.
            if (predecessors != null
                    && !overdueSides.isEmpty()
                    && predecessors.exposures.getTotalQuantity()
                                    + measureExposure(last, quota, pendingSites).sumQuantity()
                            > Objects.requireNonNull(last.quote()).size()) {
                predecessors.exceededSideId = last.id();
            }
        }
        reviewLastSide(key);
    }

    /**
     * A posting that this site lacks either never ran, or ran at the session's previous site and may be whole there.
     */
    private Exposure measureExposure(FixOrder side, @Nullable PostingQuota quota, List<Integer> pendingSites) {
        int localSite = venue.getLogon().getSite();
        if (quota != null) {
            return Exposure.of(quota, pendingSites, localSite, venue.getLogon().siteCount());
        }
        int postingSite = orders.findRequest(side.id()).map(FixRequest::site).orElse(localSite);
        return postingSite == localSite && side.termsEventId() == null
                ? Exposure.NONE
                : Exposure.ofUnlocatedQuantity(side.computeLeavesQuantity());
    }

    /**
     * Reduces the current side if it exceeds what the exposure leaves of its size, and cancels it if that is
     * impossible.
     */
    private void reviewLastSide(Key key) {
        FixOrder side = findLastSide(key);
        if (side == null) {
            return;
        }
        Predecessors predecessors = predecessorsByKey.get(key);
        if (predecessors != null && side.isCurrentQuote()) {
            long allowedQuantity = updateAllowedQuantity(side, predecessors);
            FixRequest previous = predecessors.correction != null && predecessors.correction.orderId() == side.id()
                    ? predecessors.correction
                    : null;
            boolean awaitsCorrection =
                    previous != null && orders.findOpenRequest(previous.id()).isPresent();
            if (side.terms().quantity() > allowedQuantity && !awaitsCorrection) {
                boolean reductionFailed = previous != null
                        && Objects.requireNonNull(previous.terms()).quantity()
                                < side.terms().quantity();
                long requestId = reductionFailed || allowedQuantity <= side.filledQuantity()
                        ? venue.sendRequest(FixRequest.Kind.CANCEL, "", side, side.terms())
                        : venue.sendRequest(
                                FixRequest.Kind.AMEND,
                                "",
                                side,
                                side.terms().withPriceAndQuantity(Protocol.UNCHANGED, allowedQuantity));
                predecessors.correction = orders.findRequest(requestId).orElseThrow();
            }
        }
        notifyAwaitedSides(key);
    }

    private void notifyAwaitedSides(Key key) {
        Set<Long> awaitedIds = awaitedIdsByKey.remove(key);
        for (long sideId : Objects.requireNonNullElse(awaitedIds, Set.<Long>of())) {
            if (orders.findOrder(sideId).map(this::checkSizeOrSubscribe).orElse(true)) {
                sideListener.accept(sideId);
            }
        }
    }

    private boolean isLastSide(Key key, FixOrder side) {
        FixOrder last = findLastSide(key);
        return last == null || last.id() == side.id();
    }

    private @Nullable FixOrder findLastSide(Key key) {
        return orders.findQuote(key.instrument().symbol(), key.side()).orElse(null);
    }

    /**
     * Returns the highest lifetime total of {@code side}. Releases up to 0.6.0 stored no size, and withheld nothing.
     */
    private static long updateAllowedQuantity(FixOrder side, Predecessors predecessors) {
        long size = Objects.requireNonNull(side.quote()).size();
        if (size == 0) {
            return side.terms().quantity();
        }
        ExposureSet exposures = predecessors.exposures;
        if (!isTradable(size - exposures.getTotalQuantity(), side.terms())) {
            predecessors.exceededSideId = side.id();
        }
        return size
                - (predecessors.exceededSideId == side.id()
                        ? exposures.computePeakQuantity()
                        : exposures.getTotalQuantity());
    }

    private static boolean isTradable(long quantity, Terms terms) {
        return quantity >= Math.max(1, terms.minQuantity());
    }
}
