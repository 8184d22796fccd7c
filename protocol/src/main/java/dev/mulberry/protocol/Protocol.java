package dev.mulberry.protocol;

import java.util.List;
import java.util.stream.IntStream;

/** Limits and sentinel values of the client protocol that the SBE schema cannot express. */
public final class Protocol {
    /** Changes only with an incompatible change; compatible additions raise the schema version instead. */
    public static final int VERSION = 1;

    /** Size of the little-endian length that precedes each message. */
    public static final int LENGTH_PREFIX_BYTES = Integer.BYTES;

    /** Largest message, including its SBE header and excluding the length prefix. */
    public static final int MAX_MESSAGE_BYTES = 256 * 1024;

    /** Largest body of one operator request or response chunk. */
    public static final int MAX_CHUNK_BYTES = 60 * 1024;

    /** Largest operator request or response body, summed over its chunks. */
    public static final int MAX_OPERATOR_BODY_BYTES = 1_040_000;

    public static final int MAX_SITE_COUNT = 3;
    public static final int MAX_SHARD_COUNT = 64;
    public static final int MAX_SYMBOL_LENGTH = 16;

    /**
     * In place of a client firm, stands for each one that has no permission of its own, and for the accounts without a
     * firm.
     */
    public static final String ALL_FIRMS = "*";

    /** The {@code instrumentId} that selects every instrument in a mass cancel or a history query. */
    public static final int ALL_INSTRUMENTS = -1;

    /** The {@code price} or {@code quantity} of an amend that keeps the current value. */
    public static final long UNCHANGED = 0;

    /** The {@code filledQuantity} or {@code remainingQuantity} of a report whose event does not carry it. */
    public static final long UNKNOWN_QUANTITY = -1;

    /** The {@code senderId} of a mass cancel that supersedes no other. */
    public static final long NO_SENDER_ID = 0;

    /** The {@code senderTag} of a request whose id may have been sent before, and of each report but the first. */
    public static final int NO_SENDER_TAG = 0;

    /** The value of an {@code expiryTimestamp} or a {@code referenceTimestamp} that is absent. */
    public static final long NO_TIMESTAMP = 0;

    public static final int DEFAULT_QUOTA_WAIT_MILLIS = 250;

    /** How many basis points worse than a price within reach an order fills, unless it sets its own bound. */
    public static final int DEFAULT_PRICE_PROTECTION_BPS = 5;

    /** The largest {@code priceProtectionBps}. Such an order never waits for a better price. */
    public static final int NO_PRICE_PROTECTION_BPS = 10_000;

    /** The modulus of {@code LogonAccepted.requestIdSlot}. */
    public static final int REQUEST_ID_SLOT_COUNT = 64;

    private Protocol() {}

    /** Returns whether {@code shardMask}, which has one bit for each shard id, includes {@code shard}. */
    public static boolean hasShard(long shardMask, int shard) {
        return (shardMask & (1L << shard)) != 0;
    }

    public static BooleanType encodeBoolean(boolean value) {
        return value ? BooleanType.TRUE : BooleanType.FALSE;
    }

    /** Returns the name ({@code a}, {@code b} or {@code c}) of site 0, 1 or 2. */
    public static String formatSite(int site) {
        return Character.toString('a' + site);
    }

    /** Returns the sites whose bits {@code siteMask} has, in ascending order. */
    public static List<Integer> listSites(int siteMask) {
        return IntStream.range(0, MAX_SITE_COUNT)
                .filter(site -> (siteMask & (1 << site)) != 0)
                .boxed()
                .toList();
    }

    public static int getSite(int nodeId) {
        return nodeId >>> 8;
    }

    /** Returns whether the condition is temporary, so that the same message may succeed later. */
    public static boolean isTransient(Reason reason) {
        return switch (reason) {
            case OVERLOADED,
                    RATE_LIMIT,
                    UNAVAILABLE,
                    CLOCK_UNSYNCHRONIZED,
                    NOT_CAUGHT_UP,
                    DISK_FULL,
                    HEARTBEAT_TIMEOUT,
                    SLOW_CONSUMER,
                    SHUTTING_DOWN -> true;
            default -> false;
        };
    }
}
