package dev.mulberry.engine.event;

import java.util.Locale;

/** The fields of all event types. Every value is a {@code long}; a field that a type lacks reads as 0. */
public enum EventField {
    ACCOUNT_ID,
    /** The request that the event answers. It is 0 for a cancel that no client requested. */
    REQUEST_ID,
    INSTRUMENT_ID,
    /** The posting or order, of the same account, that an amend or a cancel names. */
    TARGET_REQUEST_ID,
    POSTING_ACCOUNT_ID,
    POSTING_REQUEST_ID,
    /** The site that logged the posting, or {@link Event#UNKNOWN_SITE}. It separates equal ids sent to two sites. */
    POSTING_SITE,
    /** The value of the protocol's {@code Side}: the order's in order events, and otherwise the postings'. */
    SIDE,
    PRICE,
    QUANTITY,
    MIN_QUANTITY,
    /** Cumulative, or -1 if it is unknown. */
    FILLED_QUANTITY,
    REMAINING_QUANTITY,
    /** The value of the protocol's {@code Reason}. */
    REASON,
    /** {@link Event#FLAG_QUEUED} and {@link Event#FLAG_FIRST}. */
    FLAGS,
    SUSPEND_AFTER_MILLIS,
    /** 1 plus the site whose AMEND_REQUESTED event this answers, or 0. */
    FORWARDER,
    /** The site that the event addresses or concerns. */
    SITE,
    INCARNATION,
    /** The custodian's reserve epoch. */
    EPOCH,
    /**
     * A posting's time priority, or the timestamp of the order that needs quota. The older order wins contended quota.
     */
    PRIORITY_TIMESTAMP,
    QUANTITY_A,
    QUANTITY_B,
    QUANTITY_C,
    INDEX_A,
    INDEX_B,
    INDEX_C,
    /** By site, the timestamp below which its postings and orders are withdrawn. */
    TIMESTAMP_A,
    TIMESTAMP_B,
    TIMESTAMP_C,
    /** The firm of the order that needs quota, or 0. */
    FIRM_ID,
    /** The log position and the timestamp of a busted fill. */
    FILL_POSITION,
    FILL_TIMESTAMP,
    /**
     * For a repeated or deferred mass cancel, the time since a site first accepted it. For a claim, the time since the
     * last change that it awaits.
     */
    AGE_MILLIS,
    /**
     * The session that sent a mass cancel, which supersedes its lower ones of that scope; or 0. In OPERATOR_CANCEL and
     * FILL_BUSTED, the operator's account.
     */
    SENDER_ID,
    /**
     * A hash of the account and request id of the order that needs quota. The ids themselves would file the event under
     * that request.
     */
    ORDER_KEY;

    private static final EventField[] SITE_QUANTITIES = {QUANTITY_A, QUANTITY_B, QUANTITY_C};
    private static final EventField[] SITE_INDEXES = {INDEX_A, INDEX_B, INDEX_C};
    private static final EventField[] SITE_TIMESTAMPS = {TIMESTAMP_A, TIMESTAMP_B, TIMESTAMP_C};

    public static EventField getQuantityField(int site) {
        return SITE_QUANTITIES[site];
    }

    public static EventField getIndexField(int site) {
        return SITE_INDEXES[site];
    }

    public static EventField getTimestampField(int site) {
        return SITE_TIMESTAMPS[site];
    }

    /** Returns the name that exports use, such as {@code request_id}. */
    public String getExportName() {
        return name().toLowerCase(Locale.ROOT);
    }

    @SuppressWarnings("EnumOrdinal") // An in-memory array index that is never stored or sent.
    int getSlot() {
        return ordinal();
    }
}
