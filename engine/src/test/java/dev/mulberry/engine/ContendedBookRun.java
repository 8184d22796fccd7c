package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.SortedBook.Fill;
import dev.mulberry.engine.SortedBook.Posting;
import dev.mulberry.engine.TestSite.LoggedEvent;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One seed's rival blocks in one book, amid small orders at any sites. The blocks arrive within a round trip, or rest
 * before the postings arrive, and a posting may be reduced meanwhile.
 *
 * <p>Two properties use a {@link SortedBook}. Each order gets, up to every price, what it would get from its own fills
 * and all that remains at the end. And a fill for which an order has waited takes nothing that an older waiting order
 * needs, as far as its site knows. A fill at once yields to no order. Also, an order expires only if its site knows
 * that older ones leave it nothing, and one that has waited has one fill per posting, made before its wait ends.
 */
final class ContendedBookRun {
    private static final long BASE_PRICE = 1_000_000;

    /** Twice the default bound of price protection. */
    private static final long PRICE_TICK = 1000;

    private static final int PRICE_COUNT = 3;
    private static final int MAX_BLOCK_COUNT = 4;
    private static final long UNIT = 1000;
    private static final int SHORT_PARK_IDLE_MILLIS = 200;

    /** Allows for a reduction, a claim that is served too late for the rate limit, and a second claim. */
    private static final int QUOTA_WAIT_MILLIS = 500;

    private record SentOrder(long id, int site, long limitPrice, long quantity, long minQuantity) {}

    private final long seed;
    private final SplittableRandom random;
    private final TestVenue venue;
    private final Map<Long, SentOrder> orders = new HashMap<>();
    private final List<Posting> postings = new ArrayList<>();
    private final int minFillQuantity;
    private final int smallOrderSites;
    private final int smallOrderGapMillis;
    private final boolean blocksRest;

    /** By source and destination. */
    private final Map<List<Integer>, List<Long>> transferNanos = new HashMap<>();

    private final int[] maxDelayMillis = new int[MAX_SITE_COUNT];
    private final Set<Integer> claimingSites = new HashSet<>();
    private final List<Runnable> priorityChecks = new ArrayList<>();
    private final List<Runnable> expiryChecks = new ArrayList<>();
    private int blockCount;
    private long lastId;

    ContendedBookRun(long seed, int rulesVersion) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        venue = new TestVenue(rulesVersion);
        minFillQuantity = random.nextBoolean() ? (int) UNIT : 0;
        blocksRest = random.nextInt(4) == 0;
        smallOrderSites = blocksRest || random.nextInt(4) == 0 ? 0 : random.nextInt(1, 1 << MAX_SITE_COUNT);
        smallOrderGapMillis = List.of(20, 40, 150).get(random.nextInt(3));
        int parkIdleMillis = random.nextBoolean() ? SHORT_PARK_IDLE_MILLIS : PolicySettings.DEFAULT.parkIdleMillis();
        boolean hasEqualDelays = random.nextBoolean();
        for (TestSite site : venue.getSites()) {
            site.setPolicy(PolicyKind.FORECAST, PolicySettings.DEFAULT.parkPercent(), parkIdleMillis);
            site.commit(site.commands.writeInstrument(0, INSTRUMENT, 0, minFillQuantity, /* delisted= */ false));
            site.localEventObserver = logged -> recordEvent(site, logged.event());
            setDelay(
                    site,
                    venue.getSite((site.site + 1) % MAX_SITE_COUNT),
                    hasEqualDelays ? TestVenue.ONE_WAY_MILLIS : TestVenue.TICK_MILLIS * random.nextInt(5, 11));
        }
    }

    /** Returns the number of fills for which an order has waited. */
    long sendRequests() {
        long postedQuantity = UNIT * (smallOrderSites == 0 ? random.nextInt(4, 20) : random.nextInt(3000, 100_000));
        int postingCount = blocksRest ? 1 : random.nextInt(1, 4);
        if (blocksRest) {
            sendBlocks(postedQuantity, /* maxGapMillis= */ 0);
            addPosting(postedQuantity);
        } else {
            for (int count = 0; count < postingCount; count++) {
                addPosting(postedQuantity);
                venue.advance(2 * TestVenue.ONE_WAY_MILLIS);
            }
            advanceWithSmallOrders(random.nextInt(600));
            if (random.nextInt(3) == 0) {
                reducePosting(postings.get(random.nextInt(postingCount)));
            }
            sendBlocks(postedQuantity, TestVenue.ROUND_TRIP_MILLIS);
        }
        advanceWithSmallOrders(QUOTA_WAIT_MILLIS);
        venue.advance(2 * QUOTA_WAIT_MILLIS);

        venue.getSites().forEach(site -> site.engine.releaseMemory());
        priorityChecks.forEach(Runnable::run);
        expiryChecks.forEach(Runnable::run);
        List<Event> events = listEvents(venue.getSite(0));
        orders.values().forEach(order -> checkFills(order, events));
        orders.values().forEach(order -> checkWait(order, events));
        transferNanos.forEach(this::checkTransferRate);
        return priorityChecks.size();
    }

    private void setDelay(TestSite site, TestSite peer, int delayMillis) {
        venue.setLinkDelay(site, peer, delayMillis);
        maxDelayMillis[site.site] = Math.max(maxDelayMillis[site.site], delayMillis);
        maxDelayMillis[peer.site] = Math.max(maxDelayMillis[peer.site], delayMillis);
    }

    private void addPosting(long quantity) {
        Posting posting = new Posting(++lastId, BASE_PRICE + PRICE_TICK * random.nextInt(PRICE_COUNT), quantity);
        venue.drawSite(random).offer(posting.id, posting.price, quantity, 0);
        postings.add(posting);
    }

    /** Returns once every site knows of the reduction, so that no order can take what it retires. */
    private void reducePosting(Posting posting) {
        long amendId = ++lastId;
        posting.remainder = UNIT * Math.max(2, posting.remainder / UNIT * random.nextInt(3, 7) / 10);
        TestSite home = venue.getSite(venue.getSite(0).getQuota(posting.id).homeSite());
        home.amend(amendId, posting.id, Protocol.UNCHANGED, posting.remainder);
        advanceWithSmallOrders(maxDelayMillis[home.site]);
    }

    /** With a {@code maxGapMillis} of 0, each block rests and reaches every site before the next request. */
    private void sendBlocks(long postedQuantity, int maxGapMillis) {
        blockCount = random.nextInt(1, MAX_BLOCK_COUNT + 1);
        for (int count = 0; count < blockCount; count++) {
            // Greedy matching is monotonic in what is offered only for multiples of the minimum fill quantity.
            long quantity = UNIT * Math.max(1, postedQuantity / UNIT * random.nextInt(2, 13) / 10);
            TimeInForce timeInForce = blocksRest ? TimeInForce.DAY : TimeInForce.get((short) random.nextInt(3));
            long limitPrice = BASE_PRICE + PRICE_TICK * (blocksRest ? PRICE_COUNT : random.nextInt(1, PRICE_COUNT));
            boolean isAllOrNone = timeInForce == TimeInForce.FOK || random.nextInt(3) == 0;
            sendOrder(venue.drawSite(random), timeInForce, limitPrice, quantity, isAllOrNone ? quantity : 0);
            advanceWithSmallOrders(maxGapMillis == 0 ? 2 * TestVenue.ROUND_TRIP_MILLIS : random.nextInt(maxGapMillis));
        }
    }

    private void advanceWithSmallOrders(int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed += TestVenue.TICK_MILLIS) {
            for (TestSite site : venue.getSites()) {
                if ((smallOrderSites >> site.site & 1) != 0
                        && random.nextInt(smallOrderGapMillis) < TestVenue.TICK_MILLIS) {
                    sendOrder(site, TimeInForce.IOC, BASE_PRICE + PRICE_TICK * PRICE_COUNT, UNIT, 0);
                }
            }
            venue.advance(TestVenue.TICK_MILLIS);
        }
    }

    private void sendOrder(TestSite site, TimeInForce timeInForce, long limitPrice, long quantity, long minQuantity) {
        SentOrder order = new SentOrder(++lastId, site.site, limitPrice, quantity, minQuantity);
        orders.put(order.id, order);
        site.buy(
                order.id,
                timeInForce,
                limitPrice,
                quantity,
                minQuantity,
                QUOTA_WAIT_MILLIS,
                Protocol.DEFAULT_PRICE_PROTECTION_BPS);
    }

    private void recordEvent(TestSite site, Event event) {
        if (event.getType() == EventType.FILL || event.getType() == EventType.ORDER_EXPIRED) {
            checkLocalShares(site, event);
        }
        if (event.getType() == EventType.ORDER_EXPIRED) {
            List<Event> events = listEvents(site);
            expiryChecks.add(() -> checkExpiry(events));
        } else if (event.getType() == EventType.TRANSFER) {
            transferNanos
                    .computeIfAbsent(List.of(site.site, event.getInt(EventField.SITE)), _ -> new ArrayList<>())
                    .add(site.nowNanos);
        } else if (event.getType() == EventType.FILLS_CLAIMED) {
            claimingSites.add(site.site);
        } else if (event.getType() == EventType.FILL
                && event.hasFlag(Event.FLAG_QUEUED)
                // A resting order that its site fills as soon as the posting arrives has not waited.
                && (!blocksRest || claimingSites.contains(site.site))) {
            List<Event> events = listEvents(site);
            priorityChecks.add(() -> checkPriority(events));
        }
    }

    /** An order passes over no share of its site, unless a minimum or an undecided park may keep it from that. */
    private void checkLocalShares(TestSite site, Event event) {
        SentOrder order = orders.get(event.getRequestId());
        if (minFillQuantity > 0
                || order.minQuantity > 0
                || !site.findEvents(EventType.PARK).isEmpty()) {
            return;
        }
        long maxPrice = event.getType() == EventType.FILL ? event.get(EventField.PRICE) - 1 : order.limitPrice;
        assertThat(site.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, Integer.MAX_VALUE))
                .as("shares that order %d of seed %d passes over", order.id, seed)
                .noneMatch(quota -> quota.price() <= maxPrice
                        && quota.state() == PostingState.ACTIVE
                        && quota.shares().get(site.site) > 0);
    }

    private void checkFills(SentOrder order, List<Event> events) {
        List<Fill> fills = listFills(events.stream().filter(event -> event.getRequestId() == order.id));
        List<Fill> otherFills = listFills(events.stream().filter(event -> event.getRequestId() != order.id));
        requireEqualPrices(fills, matchOrder(order, 0, otherFills), "fills of order " + order.id);
    }

    /** A last attempt takes whatever its site has, and so would hide claims that never succeed. */
    private void checkWait(SentOrder order, List<Event> events) {
        List<Event> answers = events.stream()
                .filter(event -> event.getRequestId() == order.id)
                .toList();
        List<Fill> fills = Fill.listFills(answers);
        if (blocksRest || fills.isEmpty() || answers.getFirst().getType() == EventType.FILL) {
            return;
        }
        Event firstFill = answers.get(1);
        assertThat(firstFill.getTimestamp() - answers.getFirst().getTimestamp())
                .as("wait in nanoseconds of order %d of seed %d", order.id, seed)
                .isLessThan((QUOTA_WAIT_MILLIS - TestVenue.TICK_MILLIS) * ShardClock.NANOS_PER_MILLI);
        // Only four blocks in a busy book can congest it, which makes orders gather.
        if (blockCount < MAX_BLOCK_COUNT || smallOrderSites == 0) {
            assertThat(fills)
                    .as("postings that order %d of seed %d has filled", order.id, seed)
                    .extracting(Fill::postingId)
                    .doesNotHaveDuplicates();
        }
    }

    /** The last of {@code events}, which are all that its site had, is a fill of a waiting order. */
    private void checkPriority(List<Event> events) {
        List<Fill> fillsAfter = new ArrayList<>(Fill.listFills(events));
        List<Fill> fillsBefore = new ArrayList<>(fillsAfter.subList(0, fillsAfter.size() - 1));
        for (Event older : listOlderOrders(events)) {
            List<Fill> fills = matchRemainder(older, fillsAfter);
            List<Fill> expectedFills = matchRemainder(older, fillsBefore);
            requireEqualPrices(
                    fills,
                    expectedFills,
                    "fills that order " + events.getLast().getRequestId() + " leaves to order " + older.getRequestId());
            fillsAfter.addAll(fills);
            fillsBefore.addAll(expectedFills);
        }
    }

    /**
     * Likewise for an expiry. An order that yielded to a younger one would be gone before that one's fill is checked.
     */
    private void checkExpiry(List<Event> events) {
        List<Fill> fills = new ArrayList<>(Fill.listFills(events));
        listOlderOrders(events).forEach(older -> fills.addAll(matchRemainder(older, fills)));
        assertThat(matchRemainder(events.getLast(), fills))
                .as(
                        "fills that are left for the expired order %d of seed %d",
                        events.getLast().getRequestId(), seed)
                .isEmpty();
    }

    /** Returns the last event of each order that is older than that of the last event and has not expired, by age. */
    private List<Event> listOlderOrders(List<Event> events) {
        Map<Long, Event> firstEvents = new HashMap<>();
        Map<Long, Event> lastEvents = new HashMap<>();
        for (Event event : events) {
            if (orders.containsKey(event.getRequestId())) {
                firstEvents.putIfAbsent(event.getRequestId(), event);
                lastEvents.put(event.getRequestId(), event);
            }
        }
        return firstEvents.values().stream()
                .sorted(Comparator.comparingLong(Event::getTimestamp)
                        .thenComparingInt(first -> orders.get(first.getRequestId()).site))
                .takeWhile(first -> first.getRequestId() != events.getLast().getRequestId())
                .map(first -> lastEvents.get(first.getRequestId()))
                .filter(last -> last.getType() != EventType.ORDER_EXPIRED)
                .toList();
    }

    private List<Fill> matchRemainder(Event lastEvent, List<Fill> earlierFills) {
        return matchOrder(
                orders.get(lastEvent.getRequestId()), lastEvent.get(EventField.FILLED_QUANTITY), earlierFills);
    }

    /** Returns what the rest of {@code order} would get from one book after {@code earlierFills}. */
    private List<Fill> matchOrder(SentOrder order, long filled, List<Fill> earlierFills) {
        SortedBook book = new SortedBook(minFillQuantity);
        postings.forEach(posting -> book.addPosting(new Posting(posting.id, posting.price, posting.remainder)));
        earlierFills.forEach(fill -> book.applyFill(fill, seed));
        return book.matchOrder(order.limitPrice, order.quantity - filled, order.minQuantity - filled);
    }

    private void requireEqualPrices(List<Fill> fills, List<Fill> expectedFills, String subject) {
        for (Fill expected : expectedFills) {
            assertThat(sumThroughPrice(fills, expected.price()))
                    .as("%s of seed %d are %s, not %s", subject, seed, fills, expectedFills)
                    .isGreaterThanOrEqualTo(sumThroughPrice(expectedFills, expected.price()));
        }
    }

    private static List<Event> listEvents(TestSite site) {
        return site.appliedEvents.stream().map(LoggedEvent::event).toList();
    }

    private static List<Fill> listFills(Stream<Event> events) {
        return Fill.listFills(events.toList());
    }

    /** The limit is one transfer per slot of one one-way delay. A deferred one may share its slot with a push. */
    private void checkTransferRate(List<Integer> link, List<Long> timesNanos) {
        long slotNanos = maxDelayMillis[link.getFirst()] * ShardClock.NANOS_PER_MILLI;
        for (int index = 2; index < timesNanos.size(); index++) {
            assertThat(timesNanos.get(index) / slotNanos)
                    .as("slot of transfer %d on link %s of seed %d", index, link, seed)
                    .isGreaterThan(timesNanos.get(index - 2) / slotNanos);
        }
    }

    private static long sumThroughPrice(List<Fill> fills, long price) {
        return fills.stream()
                .filter(fill -> fill.price() <= price)
                .mapToLong(Fill::quantity)
                .sum();
    }
}
