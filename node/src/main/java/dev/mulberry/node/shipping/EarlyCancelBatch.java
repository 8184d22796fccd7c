package dev.mulberry.node.shipping;

import dev.mulberry.engine.PendingCancel;
import java.util.List;

/**
 * One message of early cancels.
 *
 * @param sequence its number in a {@link CancelWindow}, or {@link #NO_SEQUENCE}
 * @param isFromScan false for cancels that the sender has only just logged or imported, which are as urgent as a
 *     client's
 */
record EarlyCancelBatch(long sequence, boolean isFromScan, List<PendingCancel> cancels) {
    /** The sequence of a message from release 0.6.0, which expects no acknowledgement. */
    static final long NO_SEQUENCE = 0;
}
