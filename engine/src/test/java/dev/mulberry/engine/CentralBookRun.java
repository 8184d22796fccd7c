package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.TRADER;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.SortedBook.Fill;
import dev.mulberry.engine.SortedBook.Posting;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.policy.ForecastFeature;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * One seed's postings, amends, cancels, bursts and uncontended orders at three sites. An order is <em>uncontended</em>
 * if every earlier request has ended and has reached the order's site. Quota may still be moving. Each such order that
 * does not fill in full at once must get the fills of a {@link SortedBook}.
 */
final class CentralBookRun {
    private static final int STEP_COUNT = 32;

    /** Each account has a firm with the same id. */
    private static final int BLOCKING_DEALER = 3;

    private static final long BASE_PRICE = 1_000_000;
    private static final long PRICE_TICK = 100;
    private static final int SHORT_PARK_IDLE_MILLIS = 200;
    private static final long HOT_BURST_PAUSE_NANOS = 300 * ShardClock.NANOS_PER_MILLI;
    private static final Set<EventType> FINAL_AMEND_ANSWERS =
            Set.of(EventType.AMENDED, EventType.REPRICED, EventType.REJECTED);

    private final long seed;
    private final SplittableRandom random;
    private final TestVenue venue = new TestVenue();
    private final SortedBook book;
    private final long unit;
    private final int lotSize;
    private final int minFillQuantity;
    private final boolean usesMinimums;
    private final boolean hasBlockedDealer;
    private final boolean hasHotBursts;
    private final int minPostingCount;
    private final int parkIdleMillis;
    private int maxDelayMillis = TestVenue.ONE_WAY_MILLIS;
    private long lastOrderNanos;

    /** Whether no pause has followed a hot burst. The book may then refuse an order at once, which is not compared. */
    private boolean mayBeHot;

    private long lastId;
    private long comparedCount;

    CentralBookRun(long seed, int disabledFeatures, boolean hasBlockedDealer) {
        this.seed = seed;
        this.hasBlockedDealer = hasBlockedDealer;
        random = new SplittableRandom(seed);
        unit = random.nextBoolean() ? 1 : 10_000;
        lotSize = unit > 1 && random.nextBoolean() ? (int) unit : 0;
        minFillQuantity = (int) (random.nextInt(3) == 0 ? unit * random.nextInt(2, 120) : 0);
        usesMinimums = random.nextInt(3) == 0;
        hasHotBursts = random.nextInt(4) == 0;
        minPostingCount = random.nextInt(8) == 0 ? 10 : random.nextInt(1, 4);
        parkIdleMillis = random.nextBoolean() ? SHORT_PARK_IDLE_MILLIS : PolicySettings.DEFAULT.parkIdleMillis();
        book = new SortedBook(minFillQuantity);
        int features = disabledFeatures | (random.nextInt(4) == 0 ? ForecastFeature.SIZE_AWARE_PARKING.getBit() : 0);
        for (TestSite site : venue.getSites()) {
            site.commit(site.commands.writePolicy(
                    0, PolicyKind.FORECAST, features, PolicySettings.DEFAULT.parkPercent(), parkIdleMillis));
            site.commit(site.commands.writeInstrument(0, INSTRUMENT, lotSize, minFillQuantity, /* delisted= */ false));
            if (hasBlockedDealer) {
                site.commit(site.commands.writeAccountFirms(
                        0, BLOCKING_DEALER + 1, DEALER, DEALER, TRADER, BLOCKING_DEALER));
                site.commit(
                        site.commands.writeDealerRule(0, BLOCKING_DEALER, /* blocksByDefault= */ true, new BitSet()));
            }
        }
        if (random.nextBoolean()) {
            setUnequalDelays();
        }
    }

    /** Returns the number of compared orders that waited and then filled. */
    long sendRequests() {
        for (int step = 0; step < STEP_COUNT; step++) {
            while (book.getPostings().size() < minPostingCount) {
                addPosting();
            }
            switch (random.nextInt(12)) {
                case 0, 1 -> addPosting();
                case 2 -> amendPosting();
                case 3 -> cancelPosting();
                case 4, 5 -> {
                    sendBurst();
                    compareOrders();
                }
                default -> compareOrders();
            }
            // The last case places the next order among the parks and transfers that follow this step.
            venue.advance(
                    switch (random.nextInt(4)) {
                        case 0, 1 -> 0;
                        case 2 -> random.nextInt(400);
                        default -> parkIdleMillis + random.nextInt(-150, 150);
                    });
        }
        venue.getSites().forEach(site -> site.engine.releaseMemory());
        return comparedCount;
    }

    private void setUnequalDelays() {
        for (TestSite site : venue.getSites()) {
            TestSite peer = venue.getSite((site.site + 1) % MAX_SITE_COUNT);
            int delayMillis = TestVenue.TICK_MILLIS * random.nextInt(2, 9);
            maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
            venue.setLinkDelay(site, peer, delayMillis);
        }
    }

    private void addPosting() {
        TestSite site = venue.drawSite(random);
        Posting posting = new Posting(++lastId, drawPostingPrice(), drawQuantity(500));
        posting.minQuantity = usesMinimums && random.nextBoolean() ? random.nextLong(posting.remainder + 1) : 0;
        site.offer(posting.id, posting.price, posting.remainder, posting.minQuantity);
        book.addPosting(posting);
        if (hasBlockedDealer) {
            long price = BASE_PRICE + PRICE_TICK * random.nextInt(-2, 10);
            site.commit(site.commands.writePost(
                    BLOCKING_DEALER, ++lastId, INSTRUMENT, Side.SELL, price, drawQuantity(500), 0, 0));
        }
        venue.advance(maxDelayMillis);
    }

    private void amendPosting() {
        TestSite site = venue.drawSite(random);
        Posting posting = drawPosting();
        long amendId = ++lastId;
        long price = random.nextBoolean() ? drawPostingPrice() : posting.price;
        long remainder = random.nextBoolean() ? drawQuantity(500) : posting.remainder;
        site.amend(amendId, posting.id, price, posting.filled + remainder);
        advanceUntil(() -> !Collections.disjoint(site.findAnswerTypes(amendId), FINAL_AMEND_ANSWERS));
        if (!site.findAnswerTypes(amendId).contains(EventType.REJECTED)) {
            book.amendPosting(posting, price, remainder);
        }
    }

    private void cancelPosting() {
        Posting posting = drawPosting();
        venue.drawSite(random).cancel(DEALER, ++lastId, posting.id);
        book.getPostings().remove(posting);
        venue.advance(maxDelayMillis);
    }

    /** Sends overlapping orders, which make the book busy. They compete, so their fills are not compared. */
    private void sendBurst() {
        int siteCount = random.nextInt(1, MAX_SITE_COUNT + 1);
        int firstSite = random.nextInt(MAX_SITE_COUNT);
        int maxUnitCount = random.nextBoolean() ? 3 : 40;
        boolean isHot = hasHotBursts && random.nextInt(3) == 0;
        int maxGapMillis = isHot ? 1 : random.nextBoolean() ? 10 : 80;
        List<Long> orderIds = new ArrayList<>();
        for (int count = isHot ? random.nextInt(60, 200) : random.nextInt(4, 30); count > 0; count--) {
            TestSite site = venue.getSite((firstSite + random.nextInt(siteCount)) % MAX_SITE_COUNT);
            orderIds.add(sendOrder(site, TimeInForce.IOC, drawLimitPrice(), drawQuantity(maxUnitCount), 0));
            venue.advance(random.nextInt(maxGapMillis));
        }
        mayBeHot |= isHot;
        advanceUntil(() -> venue.getSites().stream()
                .allMatch(site -> site.engine.getQueries().getWaitingOrderCount() == 0));
        orderIds.forEach(orderId -> venue.getSite(0).listFills(orderId).forEach(fill -> book.applyFill(fill, seed)));
    }

    /** Sends orders to one site, each as soon as the previous one has ended. */
    private void compareOrders() {
        TestSite site = venue.drawSite(random);
        do {
            compareOrder(site);
        } while (random.nextInt(4) == 0);
        venue.advance(maxDelayMillis);
    }

    private void compareOrder(TestSite site) {
        TimeInForce timeInForce = TimeInForce.get((short) random.nextInt(3));
        long limitPrice = drawLimitPrice();
        long quantity = drawQuantity(List.of(20, 150, 900).get(random.nextInt(3)));
        long minQuantity = usesMinimums && random.nextInt(3) == 0 ? random.nextLong(quantity + 1) : 0;
        List<Fill> expectedFills =
                book.matchOrder(limitPrice, quantity, timeInForce == TimeInForce.FOK ? quantity : minQuantity);

        long orderId = sendOrder(site, timeInForce, limitPrice, quantity, minQuantity);
        boolean isCompared =
                mayBeHot ? site.engine.getQueries().getWaitingOrderCount() > 0 : site.sumFills(orderId) < quantity;
        long deadlineNanos = site.nowNanos + Protocol.DEFAULT_QUOTA_WAIT_MILLIS * ShardClock.NANOS_PER_MILLI;
        while (site.engine.getQueries().getWaitingOrderCount() > 0 && site.nowNanos < deadlineNanos) {
            venue.advance(TestVenue.TICK_MILLIS);
        }
        if (site.engine.getQueries().getWaitingOrderCount() > 0) {
            site.cancel(TRADER, ++lastId, orderId);
        }

        List<Fill> fills = site.listFills(orderId);
        if (isCompared) {
            assertThat(fills).as("fills of order %d of seed %d", orderId, seed).isEqualTo(expectedFills);
            comparedCount += fills.isEmpty() ? 0 : 1;
        }
        fills.forEach(fill -> book.applyFill(fill, seed));
    }

    private long sendOrder(TestSite site, TimeInForce timeInForce, long limitPrice, long quantity, long minQuantity) {
        mayBeHot &= site.nowNanos - lastOrderNanos < HOT_BURST_PAUSE_NANOS;
        lastOrderNanos = site.nowNanos;
        site.buy(
                ++lastId,
                timeInForce,
                limitPrice,
                quantity,
                minQuantity,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS,
                Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        return lastId;
    }

    /** Advances until {@code condition} holds, and then until every site has the events that made it true. */
    private void advanceUntil(BooleanSupplier condition) {
        for (int millis = 0; !condition.getAsBoolean(); millis += TestVenue.TICK_MILLIS) {
            assertThat(millis).as("wait in milliseconds of seed %d", seed).isLessThan(1000);
            venue.advance(TestVenue.TICK_MILLIS);
        }
        venue.advance(maxDelayMillis);
    }

    private Posting drawPosting() {
        return book.getPostings().get(random.nextInt(book.getPostings().size()));
    }

    private long drawPostingPrice() {
        return BASE_PRICE + PRICE_TICK * random.nextInt(random.nextBoolean() ? 5 : 50);
    }

    private long drawLimitPrice() {
        return BASE_PRICE + PRICE_TICK * random.nextInt(3, 60);
    }

    private long drawQuantity(int maxUnitCount) {
        return minFillQuantity + unit * random.nextInt(1, maxUnitCount);
    }
}
