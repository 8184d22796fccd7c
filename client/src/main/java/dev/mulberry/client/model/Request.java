package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import org.jspecify.annotations.Nullable;

/**
 * A request that changes the venue. Its id must be positive and rise per account; sending the same id again repeats the
 * answer instead of the effect.
 */
public sealed interface Request permits Post, Amend, Order, Cancel, MassCancel {
    long requestId();

    /** Returns null only for a mass cancel of every instrument. */
    @Nullable
    Instrument instrument();

    /**
     * Returns whether a report of {@code instrumentId} can answer this request. On another instrument its id is another
     * request's.
     */
    default boolean coversInstrument(int instrumentId) {
        Instrument instrument = instrument();
        return instrument == null || instrument.id() == instrumentId;
    }

    /**
     * Returns whether the venue takes {@code other} for a repeat of this request. It ignores a client reference and a
     * sender id.
     */
    default boolean isSameRequest(@Nullable Request other) {
        return equals(other);
    }

    /** Returns whether any site may execute this request. Every other request belongs to the site it first went to. */
    default boolean isCancel() {
        return this instanceof Cancel || this instanceof MassCancel;
    }
}
