package dev.mulberry.testbed.workload;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.CentralBook;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import dev.mulberry.testbed.workload.Sampler.LogNormal;

/** The {@code open} workload and its variations {@code scarce}, {@code quotes} and {@code bursty}. */
final class ContinuousMarket {
    private static final LogNormal ORDER_SIZE = new LogNormal(10, 1.2);
    private static final double BLOCK_FRACTION = 0.005;
    private static final long MIN_BLOCK_SIZE = 200;
    private static final long MAX_BLOCK_SIZE = 1_000;
    private static final double FULL_DEPTH_FRACTION = 0.8;
    private static final int SHALLOW_LIMIT_LEVEL = 2;

    private static final double HOT_SITE_FRACTION = 0.8;
    private static final long HOT_SITE_PERIOD_NANOS = 5_000_000_000L;
    private static final double HOT_INSTRUMENT_CHANGES_PER_SECOND = 0.2;

    private static final double OPENING_INVENTORY_SECONDS = 2;
    private static final double SCARCE_HOT_INVENTORY_SECONDS = 0.05;
    private static final double SUPPLY_RATIO = 1.1;
    private static final double SCARCE_SUPPLY_RATIO = 0.7;

    private static final double DAY_ORDER_FRACTION = 0.2;
    private static final long MIN_CANCEL_DELAY_NANOS = 10_000_000;
    private static final long MAX_CANCEL_DELAY_NANOS = 500_000_000;
    private static final int TRADERS_PER_REMOTE_CANCELLER = 10;

    private final WorkloadKind kind;
    private final Population population;
    private final double ordersPerSecond;
    private final double demandPerSecond;
    private final RequestStream stream;
    private final Sampler sampler;
    private final InstrumentPopularity popularity;
    private final Dealers dealers;

    ContinuousMarket(Workload workload, RequestStream stream) {
        this.stream = stream;
        kind = workload.kind();
        population = workload.population();
        ordersPerSecond = workload.ordersPerSecond();
        double meanBlockSize = (MIN_BLOCK_SIZE + MAX_BLOCK_SIZE) / 2.0;
        demandPerSecond =
                ordersPerSecond * ((1 - BLOCK_FRACTION) * ORDER_SIZE.getMean() + BLOCK_FRACTION * meanBlockSize);
        sampler = new Sampler(workload);
        popularity = new InstrumentPopularity(sampler, population.instrumentCount());
        dealers = new Dealers(stream, sampler, population.instrumentCount());
    }

    void scheduleEvents() {
        for (int instrument = 0; instrument < population.instrumentCount(); instrument++) {
            emitOpeningPostings(instrument, Side.BUY, 1 - Sampler.BUY_FRACTION);
            emitOpeningPostings(instrument, Side.SELL, Sampler.BUY_FRACTION);
        }
        stream.scheduleRepeatedly(createOrderArrivals(), this::emitOrder);
        stream.scheduleRepeatedly(createUpdateArrivals(), () -> dealers.emitUpdate(popularity.drawInstrument()));
        double supplyPerSecond = demandPerSecond * (kind == WorkloadKind.SCARCE ? SCARCE_SUPPLY_RATIO : SUPPLY_RATIO);
        stream.scheduleRepeatedly(
                ArrivalProcess.createSteady(sampler, supplyPerSecond / Sampler.POSTING_SIZE.getMean()),
                () -> dealers.emitNewPosting(popularity.drawInstrument(), sampler.drawPostingSide()));
        if (kind == WorkloadKind.BURSTY) {
            stream.scheduleRepeatedly(
                    ArrivalProcess.createSteady(sampler, HOT_INSTRUMENT_CHANGES_PER_SECOND),
                    popularity::changeHotInstrument);
        }
    }

    private ArrivalProcess createOrderArrivals() {
        return kind == WorkloadKind.BURSTY
                ? ArrivalProcess.createBursty(
                        sampler, ordersPerSecond, /* burstFactor= */ 5, /* burstTimeFraction= */ 0.05)
                : ArrivalProcess.createSteady(sampler, ordersPerSecond);
    }

    private ArrivalProcess createUpdateArrivals() {
        return kind == WorkloadKind.QUOTES
                ? ArrivalProcess.createBursty(
                        sampler, 9 * ordersPerSecond, /* burstFactor= */ 3, /* burstTimeFraction= */ 0.25)
                : ArrivalProcess.createSteady(sampler, ordersPerSecond / 3);
    }

    private void emitOpeningPostings(int instrument, Side side, double sideFraction) {
        long bookSideCount = 2L * population.instrumentCount();
        long bookSideIndex = 2L * instrument + side.value();
        long minPostingCount = (bookSideIndex + 1) * population.openingPostingCount() / bookSideCount
                - bookSideIndex * population.openingPostingCount() / bookSideCount;
        boolean isScarce = kind == WorkloadKind.SCARCE && instrument == popularity.getHotInstrument();
        double minQuantity = demandPerSecond
                * popularity.getOpeningFraction(instrument)
                * sideFraction
                * (isScarce ? SCARCE_HOT_INVENTORY_SECONDS : OPENING_INVENTORY_SECONDS);
        long quantity = 0;
        for (long postingCount = 0; postingCount < minPostingCount || quantity < minQuantity; postingCount++) {
            quantity += dealers.emitNewPosting(instrument, side);
        }
    }

    private void emitOrder() {
        int instrument = popularity.drawInstrument();
        int trader = sampler.drawTrader(drawOrderSite(instrument));
        Side postingSide = sampler.drawPostingSide();
        if (kind == WorkloadKind.QUOTES && sampler.drawBoolean(DAY_ORDER_FRACTION)) {
            emitDayOrder(trader, instrument, postingSide);
            return;
        }
        int limitLevel = sampler.drawBoolean(FULL_DEPTH_FRACTION) ? Sampler.PRICE_LEVEL_COUNT : SHALLOW_LIMIT_LEVEL;
        Terms terms = sampler.drawBoolean(BLOCK_FRACTION)
                ? createOrder(
                        postingSide, TimeInForce.FOK, limitLevel, sampler.drawBetween(MIN_BLOCK_SIZE, MAX_BLOCK_SIZE))
                : createOrder(postingSide, TimeInForce.IOC, limitLevel, sampler.drawSize(ORDER_SIZE));
        stream.emitRequest(trader, instrument, terms);
    }

    /** Emits a DAY order at the best level or at the mid price, where it rests, and schedules its cancel. */
    private void emitDayOrder(int trader, int instrument, Side postingSide) {
        Terms terms = createOrder(postingSide, TimeInForce.DAY, sampler.drawIndex(2), sampler.drawSize(ORDER_SIZE));
        Request order = stream.emitRequest(trader, instrument, terms);
        int cancelSite =
                trader % TRADERS_PER_REMOTE_CANCELLER == 0 ? (order.site() + 1) % population.siteCount() : order.site();
        stream.scheduleAt(
                order.timeNanos() + sampler.drawBetween(MIN_CANCEL_DELAY_NANOS, MAX_CANCEL_DELAY_NANOS),
                () -> stream.emitRequestAtSite(cancelSite, trader, instrument, Terms.createCancel(order.requestId())));
    }

    private static Terms createOrder(Side postingSide, TimeInForce timeInForce, int limitLevel, long quantity) {
        return Terms.createOrder(
                CentralBook.getOppositeSide(postingSide),
                timeInForce,
                Sampler.getLevelPrice(postingSide, limitLevel),
                quantity,
                0);
    }

    private int drawOrderSite(int instrument) {
        int siteCount = population.siteCount();
        if (siteCount == 1 || instrument != popularity.getHotInstrument()) {
            return sampler.drawSite();
        }
        long period = stream.getNowNanos() / HOT_SITE_PERIOD_NANOS;
        int offset = sampler.drawBoolean(HOT_SITE_FRACTION) ? 0 : 1 + sampler.drawIndex(siteCount - 1);
        return (int) ((period + offset) % siteCount);
    }
}
