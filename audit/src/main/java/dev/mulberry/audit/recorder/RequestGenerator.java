package dev.mulberry.audit.recorder;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Draws the requests of one account. Supply is slightly below demand, so most postings sell to their last unit, where
 * an accounting error becomes an oversell. Thread-safe: a dealer's sessions at different sites share one generator, and
 * so amend and cancel each other's postings, even before those arrive.
 */
final class RequestGenerator implements RequestSource {
    static final int ORDERS_PER_DEALER_REQUEST = 25;
    static final long MIN_PRICE = Prices.parse("99");

    /** Half of the mass cancels have an id below this, as if they came from a process that counts its ids. */
    private static final long COUNTER_ID_LIMIT = 1L << 36;

    private static final int HOT_INSTRUMENT_PERCENT = 30;
    private static final int MAX_TARGET_COUNT = 256;
    private static final int PRICE_LEVEL_COUNT = 4;
    private static final long PRICE_STEP = Prices.parse("0.25");
    private static final long SWEEP_QUANTITY = 1_000_000_000;

    /** Only a sweep buys at this price. */
    static final long SWEEP_PRICE = MIN_PRICE + PRICE_LEVEL_COUNT * PRICE_STEP;

    private final AccountRole role;
    private final List<Instrument> instruments;
    private final RandomGenerator random;

    /** The account's most recent postings or DAY orders, newest first. */
    private final List<Target> targets = new ArrayList<>();

    private boolean hasFrequentMassCancels;
    private boolean hasClientReferences;

    private record Target(long requestId, Instrument instrument, long quantity) {}

    RequestGenerator(AccountRole role, List<Instrument> instruments, RandomGenerator random) {
        this.role = role;
        this.instruments = instruments;
        this.random = random;
    }

    /** Returns a DAY order that takes everything posted against {@code side}, from all sites. */
    static Request createSweep(long requestId, Instrument instrument, Side side) {
        long price = side == Side.BUY ? SWEEP_PRICE : MIN_PRICE;
        return new Order(
                requestId,
                instrument,
                side,
                price,
                SWEEP_QUANTITY,
                0,
                TimeInForce.DAY,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS);
    }

    /**
     * Makes one in four cancels a mass cancel, and all their ids generated ones, so that each has its session's sender
     * id.
     */
    synchronized void enableFrequentMassCancels() {
        hasFrequentMassCancels = true;
    }

    synchronized void enableClientReferences() {
        hasClientReferences = true;
    }

    /** Takes the id under the lock, so that the id of a cancel is above that of its target. */
    @Override
    public synchronized Request drawRequest(LongSupplier requestIds) {
        Request request = drawRequest(requestIds.getAsLong());
        return hasClientReferences ? addClientReference(request) : request;
    }

    /** The texts have varying lengths, and characters that JSON must escape or that take several bytes. */
    private Request addClientReference(Request request) {
        ClientReference reference = new ClientReference(
                "\"" + request.requestId() + "\"",
                "\u00e9".repeat(random.nextInt(1, 128)),
                "1:D:a\\;" + random.nextInt());
        return switch (request) {
            case Order order -> order.withClientReference(reference);
            case Post post -> post.withClientReference(reference);
            default -> request;
        };
    }

    private Request drawRequest(long requestId) {
        int permille = targets.isEmpty() ? 0 : random.nextInt(1000);
        if (role == AccountRole.TRADER) {
            return permille < 970 ? drawOrder(requestId) : drawCancel(requestId);
        }
        return permille < 500 ? drawPost(requestId) : permille < 800 ? drawAmend(requestId) : drawCancel(requestId);
    }

    private Request drawOrder(long requestId) {
        Instrument instrument = drawInstrument();
        long quantity = random.nextInt(500) == 0 ? random.nextLong(200, 1000) : random.nextLong(1, 20);
        int percent = random.nextInt(100);
        TimeInForce timeInForce = percent < 2 ? TimeInForce.DAY : percent < 15 ? TimeInForce.FOK : TimeInForce.IOC;
        long minQuantity = percent >= 90 ? random.nextLong(quantity) + 1 : 0;
        int quotaWaitMillis = random.nextInt(10) == 0 ? 0 : Protocol.DEFAULT_QUOTA_WAIT_MILLIS;
        if (timeInForce == TimeInForce.DAY) {
            addTarget(new Target(requestId, instrument, quantity));
        }
        return new Order(
                        requestId,
                        instrument,
                        drawSide(Side.BUY, Side.SELL),
                        drawPrice(),
                        quantity,
                        minQuantity,
                        timeInForce,
                        quotaWaitMillis)
                .withPriceProtectionBps(drawPriceProtectionBps());
    }

    /** Price levels are about 25 basis points apart. */
    private int drawPriceProtectionBps() {
        return random.nextInt(10) == 0 ? random.nextInt(100) : Protocol.DEFAULT_PRICE_PROTECTION_BPS;
    }

    private Request drawPost(long requestId) {
        Instrument instrument = drawInstrument();
        long quantity = random.nextLong(10, 800);
        long minQuantity = random.nextInt(10) == 0 ? random.nextLong(2, 10) : 0;
        int suspendAfterMillis = random.nextInt(10) == 0 ? 1500 : 0;
        addTarget(new Target(requestId, instrument, quantity));
        return new Post(
                requestId,
                instrument,
                drawSide(Side.SELL, Side.BUY),
                drawPrice(),
                quantity,
                minQuantity,
                suspendAfterMillis);
    }

    private Request drawAmend(long requestId) {
        Target target = targets.get(drawSkewedIndex(targets.size()));
        boolean changesQuantity = random.nextInt(4) > 0;
        long quantity = changesQuantity ? random.nextLong(10, 2 * target.quantity()) : Protocol.UNCHANGED;
        long price = changesQuantity && random.nextBoolean() ? Protocol.UNCHANGED : drawPrice();
        return new Amend(requestId, target.instrument(), target.requestId(), price, quantity);
    }

    private Request drawCancel(long requestId) {
        int index = drawSkewedIndex(targets.size());
        // A target that stays in the list is cancelled again, or amended after its cancel.
        Target target = random.nextInt(10) == 0 ? targets.get(index) : targets.remove(index);
        return random.nextInt(hasFrequentMassCancels ? 4 : 200) == 0
                ? new MassCancel(
                        hasFrequentMassCancels || random.nextBoolean() ? requestId : requestId % COUNTER_ID_LIMIT + 1,
                        target.instrument())
                : new Cancel(requestId, target.instrument(), target.requestId());
    }

    private void addTarget(Target target) {
        targets.addFirst(target);
        if (targets.size() > MAX_TARGET_COUNT) {
            targets.remove(random.nextInt(MAX_TARGET_COUNT / 2, MAX_TARGET_COUNT));
        }
    }

    private Instrument drawInstrument() {
        return instruments.get(
                random.nextInt(100) < HOT_INSTRUMENT_PERCENT ? 0 : 1 + drawSkewedIndex(instruments.size() - 1));
    }

    private int drawSkewedIndex(int count) {
        double fraction = random.nextDouble();
        return (int) (fraction * fraction * count);
    }

    private Side drawSide(Side frequentSide, Side rareSide) {
        return random.nextInt(5) == 0 ? rareSide : frequentSide;
    }

    private long drawPrice() {
        return MIN_PRICE + random.nextInt(PRICE_LEVEL_COUNT) * PRICE_STEP;
    }
}
