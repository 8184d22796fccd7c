package dev.mulberry.engine.event;

/**
 * Why a fill passed over a better price. The first cause that applies is recorded. The codes are part of the event
 * format.
 */
public enum PassOverCause {
    /** The better posting's minimum quantity, or the instrument's minimum fill, excluded what the order had left. */
    MINIMUM_QUANTITY(0),
    /** The site's share of it was spent, and the order has no price protection. */
    PROTECTION_OFF(1),
    /** The site's share of it was spent, and the fill is within the order's protection bound of it. */
    WITHIN_BOUND(2),
    /** Only sites that were unreachable held the rest of it. */
    SITE_UNREACHABLE(3),
    /** The order's quota wait is shorter than a round trip between sites. */
    WAIT_TOO_SHORT(4),
    /** The order had waited, and no usable quota of it had arrived. */
    QUOTA_NOT_RECEIVED(5),
    /** No request for it was expected to succeed, as when earlier orders or its holder's own demand would take it. */
    QUOTA_UNOBTAINABLE(6),
    /** So many untradable postings preceded the fill that the search for a better price ended. No price is recorded. */
    SEARCH_LIMIT(7);

    private static final PassOverCause[] VALUES = values();

    private final int code;

    PassOverCause(int code) {
        this.code = code;
    }

    static PassOverCause ofCode(int code) {
        return VALUES[code];
    }

    byte getCode() {
        return (byte) code;
    }
}
