package dev.mulberry.engine.event;

import static dev.mulberry.engine.event.EventField.ACCOUNT_ID;
import static dev.mulberry.engine.event.EventField.AGE_MILLIS;
import static dev.mulberry.engine.event.EventField.EPOCH;
import static dev.mulberry.engine.event.EventField.FILLED_QUANTITY;
import static dev.mulberry.engine.event.EventField.FILL_POSITION;
import static dev.mulberry.engine.event.EventField.FILL_TIMESTAMP;
import static dev.mulberry.engine.event.EventField.FIRM_ID;
import static dev.mulberry.engine.event.EventField.FLAGS;
import static dev.mulberry.engine.event.EventField.FORWARDER;
import static dev.mulberry.engine.event.EventField.INCARNATION;
import static dev.mulberry.engine.event.EventField.INDEX_A;
import static dev.mulberry.engine.event.EventField.INDEX_B;
import static dev.mulberry.engine.event.EventField.INDEX_C;
import static dev.mulberry.engine.event.EventField.INSTRUMENT_ID;
import static dev.mulberry.engine.event.EventField.MIN_QUANTITY;
import static dev.mulberry.engine.event.EventField.ORDER_KEY;
import static dev.mulberry.engine.event.EventField.POSTING_ACCOUNT_ID;
import static dev.mulberry.engine.event.EventField.POSTING_REQUEST_ID;
import static dev.mulberry.engine.event.EventField.POSTING_SITE;
import static dev.mulberry.engine.event.EventField.PRICE;
import static dev.mulberry.engine.event.EventField.PRIORITY_TIMESTAMP;
import static dev.mulberry.engine.event.EventField.QUANTITY;
import static dev.mulberry.engine.event.EventField.QUANTITY_A;
import static dev.mulberry.engine.event.EventField.QUANTITY_B;
import static dev.mulberry.engine.event.EventField.QUANTITY_C;
import static dev.mulberry.engine.event.EventField.REASON;
import static dev.mulberry.engine.event.EventField.REMAINING_QUANTITY;
import static dev.mulberry.engine.event.EventField.REQUEST_ID;
import static dev.mulberry.engine.event.EventField.SENDER_ID;
import static dev.mulberry.engine.event.EventField.SIDE;
import static dev.mulberry.engine.event.EventField.SITE;
import static dev.mulberry.engine.event.EventField.SUSPEND_AFTER_MILLIS;
import static dev.mulberry.engine.event.EventField.TARGET_REQUEST_ID;
import static dev.mulberry.engine.event.EventField.TIMESTAMP_A;
import static dev.mulberry.engine.event.EventField.TIMESTAMP_B;
import static dev.mulberry.engine.event.EventField.TIMESTAMP_C;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The event table: each type's code and its fields in encoding order. Codes and field lists are part of the disk and
 * wire formats, so a change needs a new code.
 */
public enum EventType {
    /** The origin has committed each log up to these indexes: acknowledgement, causal dependency and evidence. */
    IMPORTED(1, INDEX_A, INDEX_B, INDEX_C),
    /** The request changed nothing. */
    REJECTED(2, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, REASON, FORWARDER),
    /** A new posting, with each site's share. */
    POSTED(
            3,
            ACCOUNT_ID,
            REQUEST_ID,
            INSTRUMENT_ID,
            SIDE,
            PRICE,
            QUANTITY,
            MIN_QUANTITY,
            SUSPEND_AFTER_MILLIS,
            QUANTITY_A,
            QUANTITY_B,
            QUANTITY_C),
    /** The posting of the preceding POSTED takes the time priority of the one that it replaces. It is not reported. */
    PRIORITY_INHERITED(60, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, PRIORITY_TIMESTAMP),
    /** A trade from the origin's share. The filled and remaining quantities are the order's; 0 remaining ends it. */
    FILL(
            4,
            ACCOUNT_ID,
            REQUEST_ID,
            INSTRUMENT_ID,
            POSTING_ACCOUNT_ID,
            POSTING_REQUEST_ID,
            POSTING_SITE,
            SIDE,
            PRICE,
            QUANTITY,
            FILLED_QUANTITY,
            REMAINING_QUANTITY,
            FLAGS),
    /**
     * The operator SENDER_ID annulled the fill at FILL_POSITION of the log of SITE, whose fields follow. It changes no
     * balance.
     */
    FILL_BUSTED(
            90,
            ACCOUNT_ID,
            REQUEST_ID,
            INSTRUMENT_ID,
            POSTING_ACCOUNT_ID,
            POSTING_REQUEST_ID,
            SIDE,
            PRICE,
            QUANTITY,
            SITE,
            FILL_POSITION,
            FILL_TIMESTAMP,
            SENDER_ID),
    /** The order waits for quota. */
    ORDER_QUEUED(5, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, SIDE, PRICE, FILLED_QUANTITY, REMAINING_QUANTITY, FLAGS),
    /** The remainder of a DAY order rests at the origin. */
    ORDER_RESTING(6, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, SIDE, PRICE, FILLED_QUANTITY, REMAINING_QUANTITY, FLAGS),
    /** The order ended with a remainder. */
    ORDER_EXPIRED(
            7, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, SIDE, PRICE, FILLED_QUANTITY, REMAINING_QUANTITY, FLAGS, REASON),
    /** The final answer to a cancel of a queued or resting order, logged by the order's site. It ends the order. */
    ORDER_CANCELLED(
            8,
            ACCOUNT_ID,
            REQUEST_ID,
            INSTRUMENT_ID,
            TARGET_REQUEST_ID,
            SIDE,
            PRICE,
            FILLED_QUANTITY,
            REMAINING_QUANTITY,
            FLAGS),
    /** Each site stops filling the target when it applies this. With an unknown posting site it is a tombstone. */
    CANCEL_PENDING(9, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, POSTING_SITE),
    /**
     * The final answer to a cancel; it retires what is left of the posting. The reason is TARGET_CLOSED if the target
     * had already ended, UNKNOWN_TARGET if it never ran, and OUTCOME_UNKNOWN if the sites cannot tell which. Up to
     * rules version 3, UNKNOWN_TARGET has no total and stands for OUTCOME_UNKNOWN.
     */
    CANCELLED(10, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, POSTING_SITE, FILLED_QUANTITY, REASON),
    /**
     * The operator with the account id SENDER_ID cancels the target. The cancel's events follow, with request id 0. It
     * is not reported.
     */
    OPERATOR_CANCEL(70, ACCOUNT_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, SENDER_ID),
    /** Ends a tombstone whose cancel was answered by ORDER_CANCELLED. It is not reported. */
    TOMBSTONE_REMOVED(11, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, POSTING_SITE),
    /**
     * The origin has logged a tombstone's target (TARGET_CLOSED), or never has (UNKNOWN_TARGET). It is not reported.
     */
    TARGET_CHECKED(40, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, REASON),
    /** A mass cancel of rules versions 1 to 3, which covers the ids below its own. */
    MASS_CANCEL_ACCEPTED(12, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID),
    /** A mass cancel of rules versions 4 and 5, which spares what is stamped over 1 s after it. */
    MASS_CANCELLED(50, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, AGE_MILLIS),
    /**
     * A mass cancel has arrived at the origin. It ends what each site accepted before that site logged or imported a
     * copy. Each target gets its own cancel events, with this request id. A close or disable has a negative one, and
     * those have 0. A close has the account id {@link Event#NO_ID}.
     */
    MASS_CANCEL_APPLIED(65, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, SENDER_ID),
    /**
     * A mass cancel after a disconnection, a disable or a trigger of quote protection. It covers what the origin knew,
     * and its cancel events have request id 0.
     */
    ACCOUNT_WITHDRAWN(56, ACCOUNT_ID, TIMESTAMP_A, TIMESTAMP_B, TIMESTAMP_C),
    /**
     * The origin has seen the dealer reach its quote protection for the EPOCH-th time. Each shard logs an
     * ACCOUNT_WITHDRAWN.
     */
    QUOTE_PROTECTION_TRIGGERED(101, ACCOUNT_ID, EPOCH),
    /**
     * The origin's waiting orders expire. EPOCH is the close's negative withdrawal id or, for a close without one, its
     * number.
     */
    VENUE_CLOSED(51, EPOCH),
    /** A close acts as a mass cancel of all postings. EPOCH counts the closes that do. */
    POSTINGS_WITHDRAWN(52, EPOCH),
    /**
     * The origin's later postings follow the closes and disables that were given at SITE, through its change number
     * EPOCH.
     */
    CUTOFFS_APPLIED(64, SITE, EPOCH),
    /** QUANTITY is the lot size of the origin's later postings. */
    LOT_SIZE_SET(53, INSTRUMENT_ID, QUANTITY),
    /** QUANTITY is the minimum fill quantity of the origin's later postings, or 0. */
    MIN_FILL_SET(71, INSTRUMENT_ID, QUANTITY),
    /** An amend is pending until SITE, the posting's home, executes it. */
    AMEND_REQUESTED(13, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, POSTING_SITE, PRICE, QUANTITY, SITE),
    /** An amend is pending because the home's share does not cover it. Each site freezes the posting. */
    REDUCTION_STARTED(
            14, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, POSTING_SITE, PRICE, QUANTITY, FORWARDER),
    /** Rejects a pending reduction that a later amend or a cancel superseded. */
    REDUCTION_REJECTED(15, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, TARGET_REQUEST_ID, POSTING_SITE, REASON),
    /** The final answer to an amend of the price alone. QUANTITY is the unchanged total. */
    REPRICED(
            16,
            ACCOUNT_ID,
            REQUEST_ID,
            INSTRUMENT_ID,
            TARGET_REQUEST_ID,
            POSTING_SITE,
            SIDE,
            PRICE,
            QUANTITY,
            FORWARDER),
    /**
     * The final answer to an amend of the total. It retires QUANTITY_A to _C from the shares, or issues to the home.
     */
    AMENDED(
            17,
            ACCOUNT_ID,
            REQUEST_ID,
            INSTRUMENT_ID,
            TARGET_REQUEST_ID,
            POSTING_SITE,
            SIDE,
            PRICE,
            QUANTITY,
            QUANTITY_A,
            QUANTITY_B,
            QUANTITY_C,
            FORWARDER),
    /** The home saw that nothing is left of the posting, and every site forgets it. It is not reported. */
    POSTING_CLOSED(18, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, POSTING_SITE, FILLED_QUANTITY),
    /** The origin stopped filling the posting because its home is silent. */
    SUSPENDED(19, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, POSTING_SITE),
    /** The origin fills the posting again. */
    RESUMED(20, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, POSTING_SITE),
    /** The home reports the total QUANTITY of the posting that retired sites held. */
    IN_DOUBT(21, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, POSTING_SITE, QUANTITY),
    /**
     * Moves QUANTITY from the origin's share into doubt: the preceding AMENDED issued it, and a lost home may have done
     * so too. Rules before version 7 log it.
     */
    INCREASE_IN_DOUBT(33, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, POSTING_SITE, QUANTITY),
    /**
     * Issues QUANTITY into doubt, because a lost home may have issued and sold it. The AMENDED that follows has the new
     * total.
     */
    ISSUED_IN_DOUBT(110, ACCOUNT_ID, REQUEST_ID, INSTRUMENT_ID, POSTING_SITE, QUANTITY),
    /**
     * Asks each site for QUANTITY_A to _C of postings on SIDE at PRICE or better, for an order that has QUANTITY left
     * and can use no less than MIN_QUANTITY.
     */
    QUOTA_REQUESTED(
            22,
            INSTRUMENT_ID,
            SIDE,
            PRICE,
            QUANTITY,
            MIN_QUANTITY,
            PRIORITY_TIMESTAMP,
            QUANTITY_A,
            QUANTITY_B,
            QUANTITY_C),
    /**
     * An order that has QUANTITY left, and can use no less than MIN_QUANTITY, waits for the fills that one central book
     * would give it from the postings on SIDE at PRICE or better. SITE is a peer that the origin does not reach, or
     * {@link Event#UNKNOWN_SITE}.
     */
    FILLS_CLAIMED(72, INSTRUMENT_ID, SIDE, PRICE, QUANTITY, MIN_QUANTITY, PRIORITY_TIMESTAMP, SITE, FIRM_ID, ORDER_KEY),
    /** A FILLS_CLAIMED that asks for no quota of the postings that have changed since AGE_MILLIS before it. */
    EARLIER_FILLS_CLAIMED(
            73,
            INSTRUMENT_ID,
            SIDE,
            PRICE,
            QUANTITY,
            MIN_QUANTITY,
            PRIORITY_TIMESTAMP,
            SITE,
            FIRM_ID,
            ORDER_KEY,
            AGE_MILLIS),
    /** A QUOTA_REQUESTED for an order of the firm FIRM_ID, which asks only for postings that this firm may trade. */
    FIRM_QUOTA_REQUESTED(
            100,
            INSTRUMENT_ID,
            SIDE,
            PRICE,
            QUANTITY,
            MIN_QUANTITY,
            PRIORITY_TIMESTAMP,
            QUANTITY_A,
            QUANTITY_B,
            QUANTITY_C,
            FIRM_ID),
    /** Moves each item's quantity from the origin's share to the share of SITE. */
    TRANSFER(23, INSTRUMENT_ID, SITE),
    /** Once chosen, moves each item's quantity from the origin's share to its reserve. */
    PARK(24, INSTRUMENT_ID, EPOCH),
    /** Once chosen, moves each item's quantity from the origin's reserve to the share of SITE. */
    RELEASE(25, INSTRUMENT_ID, EPOCH, SITE),
    /** Once chosen, ends the origin's reserve epoch and carries its reserve into the next. */
    ROLLOVER(26, EPOCH),
    /** The origin's later imports choose no event of this reserve epoch of SITE. Two votes reclaim the reserve. */
    FENCE_VOTE(27, SITE, EPOCH),
    /** The origin takes nothing more from this incarnation of SITE. Both survivors' events close its log. */
    SITE_RETIRED(28, SITE, INCARNATION),
    /** The origin admits this new incarnation of SITE, which starts after importing both survivors' events. */
    SITE_JOINED(29, SITE, INCARNATION),
    /** Changes nothing. The other sites acknowledge it, which moves the frontier of an idle shard to its timestamp. */
    FRONTIER_MARKER(48),
    /** The origin halted one instrument, or all (-1). */
    TRADING_HALTED(30, INSTRUMENT_ID),
    /** The origin ended a halt. */
    TRADING_RESUMED(31, INSTRUMENT_ID),
    /** The origin accepts postings during its halt of the venue. */
    PRE_OPEN_STARTED(80),
    /** The origin has opened, or refuses postings again. */
    PRE_OPEN_ENDED(81),
    /**
     * Every site was lost. Their logs end at these indexes, all quota goes into doubt, and each continues as
     * INCARNATION.
     */
    VENUE_RESTORED(82, INDEX_A, INDEX_B, INDEX_C, INCARNATION),
    /** Stands for the SITE_JOINED event of the third site, which was lost without one. Its reserve goes into doubt. */
    PROXY_JOIN_VOTE(32, SITE, INCARNATION);

    private static final @Nullable EventType[] BY_CODE = new EventType[1 << Byte.SIZE];

    static {
        for (EventType type : values()) {
            BY_CODE[type.code] = type;
        }
    }

    private final int code;
    private final long fieldMask;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<EventField> fields;

    EventType(int code, EventField... fields) {
        this.code = code;
        this.fields = List.of(fields);
        fieldMask =
                Arrays.stream(fields).mapToLong(field -> 1L << field.getSlot()).sum();
    }

    public boolean hasField(EventField field) {
        return (fieldMask & (1L << field.getSlot())) != 0;
    }

    /** Returns the fields in encoding order. */
    public List<EventField> getFields() {
        return fields;
    }

    /** Returns whether a list of (posting, quantity) items follows the fields. */
    public boolean hasItems() {
        return this == TRANSFER || this == PARK || this == RELEASE;
    }

    static @Nullable EventType findByCode(byte code) {
        return BY_CODE[Byte.toUnsignedInt(code)];
    }

    byte getCode() {
        return (byte) code;
    }
}
