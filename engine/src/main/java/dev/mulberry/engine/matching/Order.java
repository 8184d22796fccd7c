package dev.mulberry.engine.matching;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;

/**
 * The order being worked on. Most orders end in the step that receives them and never get a row, so the instance is
 * reused and {@link WaitingOrders} copies it to and from its table.
 */
public final class Order {
    /** The bound of a command that has none. Logged commands are replayed, so a change needs a new rules version. */
    private static final int IMPLIED_PRICE_PROTECTION_BPS = 5;

    private static final long BPS_PER_UNIT = 10_000;

    private int accountId;
    private int firmId;
    private long requestId;
    private int instrumentId;
    private int book;
    private long limitRank;
    private long minQuantity;
    private long filled;
    private long remaining;
    private boolean day;
    private int eventFlags;
    private int quotaWaitMillis;
    private int priceProtectionBps;

    public void setIdentity(int newAccountId, long newRequestId, int newInstrumentId) {
        accountId = newAccountId;
        requestId = newRequestId;
        instrumentId = newInstrumentId;
    }

    public void setFirmId(int newFirmId) {
        firmId = newFirmId;
    }

    /** Sets the terms. A FOK order is one whose {@code newMinQuantity} is its whole quantity. */
    public void setTerms(int newBook, long newLimitRank, long newMinQuantity, boolean isDay) {
        book = newBook;
        limitRank = newLimitRank;
        minQuantity = newMinQuantity;
        day = isDay;
    }

    public void setLimitRank(long newLimitRank) {
        limitRank = newLimitRank;
    }

    /**
     * Sets how long the order waits, and for which prices. A negative {@code newPriceProtectionBps} selects the
     * default.
     */
    public void setWaitTerms(int newQuotaWaitMillis, int newPriceProtectionBps) {
        quotaWaitMillis = newQuotaWaitMillis;
        priceProtectionBps = newPriceProtectionBps < 0 ? IMPLIED_PRICE_PROTECTION_BPS : newPriceProtectionBps;
    }

    public void setProgress(long newFilled, long newRemaining, int newEventFlags) {
        filled = newFilled;
        remaining = newRemaining;
        eventFlags = newEventFlags;
    }

    public int getAccountId() {
        return accountId;
    }

    public int getFirmId() {
        return firmId;
    }

    public long getRequestId() {
        return requestId;
    }

    public int getInstrumentId() {
        return instrumentId;
    }

    /** Returns the book of the postings that the order matches. */
    public int getBook() {
        return book;
    }

    /** Returns the highest posting rank that the order's price allows. */
    public long getLimitRank() {
        return limitRank;
    }

    public long getPrice() {
        return Math.abs(limitRank);
    }

    public long getMinQuantity() {
        return minQuantity;
    }

    public long getFilled() {
        return filled;
    }

    public long getRemaining() {
        return remaining;
    }

    public long getQuotaWaitNanos() {
        return quotaWaitMillis * ShardClock.NANOS_PER_MILLI;
    }

    /**
     * Returns the highest rank that is within both the order's limit and its price protection bound of
     * {@code referenceRank}.
     */
    public long computeProtectedRank(long referenceRank) {
        if (referenceRank >= limitRank || !hasPriceProtection()) {
            return limitRank;
        }
        long price = Math.abs(referenceRank);
        long bound =
                price / BPS_PER_UNIT * priceProtectionBps + price % BPS_PER_UNIT * priceProtectionBps / BPS_PER_UNIT;
        return referenceRank + Math.min(bound, limitRank - referenceRank);
    }

    public boolean hasPriceProtection() {
        return priceProtectionBps < Protocol.NO_PRICE_PROTECTION_BPS;
    }

    /** Returns whether the client has chosen to accept worse prices than by default. */
    public boolean hasWideProtectionBound() {
        return priceProtectionBps > IMPLIED_PRICE_PROTECTION_BPS;
    }

    int getQuotaWaitMillis() {
        return quotaWaitMillis;
    }

    int getPriceProtectionBps() {
        return priceProtectionBps;
    }

    public boolean isDay() {
        return day;
    }

    /** Returns the smallest sum of fills that the order accepts now. Its minimum applies to its lifetime sum. */
    public long getRequiredQuantity() {
        return Math.max(1, minQuantity - filled);
    }

    /** Starts an event that carries the order's name, terms and progress. */
    public Event beginEvent(EventLog log, EventType type) {
        Event event = log.beginAnswer(type, accountId, requestId, instrumentId)
                .set(EventField.SIDE, (limitRank > 0 ? Side.BUY : Side.SELL).value())
                .set(EventField.PRICE, getPrice())
                .set(EventField.FILLED_QUANTITY, filled)
                .set(EventField.REMAINING_QUANTITY, remaining)
                .set(EventField.FLAGS, eventFlags);
        eventFlags &= ~Event.FLAG_FIRST;
        return event;
    }

    public void logExpiry(EventLog log, Reason reason) {
        log.append(beginExpiry(log, reason));
    }

    public Event beginExpiry(EventLog log, Reason reason) {
        return beginEvent(log, EventType.ORDER_EXPIRED).set(EventField.REASON, reason.value());
    }

    void addFill(long quantity) {
        filled += quantity;
        remaining -= quantity;
    }
}
