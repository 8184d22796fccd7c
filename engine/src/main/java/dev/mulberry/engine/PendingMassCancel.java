package dev.mulberry.engine;

import dev.mulberry.engine.cancel.AppliedMassCancels;
import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.protocol.Protocol;

/**
 * A committed mass cancel or account withdrawal that another site lacks.
 *
 * @param acceptanceTimestamp {@link #NO_TIMESTAMP} for a MASS_CANCEL_APPLIED event. For an account withdrawal, the last
 *     timestamp that it covers in the log of that site. For a mass cancel of rules version 5, when it was accepted
 * @param followsTombstone for one of rules version 5, whether that site may lack a tombstone of the account
 */
public record PendingMassCancel(
        int accountId,
        long requestId,
        int instrumentId,
        long senderId,
        long acceptanceTimestamp,
        boolean followsTombstone) {
    public static final long NO_TIMESTAMP = Long.MIN_VALUE;

    /** Creates a mass cancel of rules version 5. */
    public PendingMassCancel(
            int accountId, long requestId, int instrumentId, long acceptanceTimestamp, boolean followsTombstone) {
        this(accountId, requestId, instrumentId, AppliedMassCancels.NO_SENDER, acceptanceTimestamp, followsTombstone);
    }

    public PendingMassCancel(int accountId, long requestId, int instrumentId, long acceptanceTimestamp) {
        this(accountId, requestId, instrumentId, acceptanceTimestamp, /* followsTombstone= */ false);
    }

    /** Creates the early copy of a MASS_CANCEL_APPLIED event. */
    public static PendingMassCancel createApplied(int accountId, long requestId, int instrumentId, long senderId) {
        return new PendingMassCancel(
                accountId, requestId, instrumentId, senderId, NO_TIMESTAMP, /* followsTombstone= */ false);
    }

    /** Creates the early copy of an ACCOUNT_WITHDRAWN event that has {@code watermark} in the receiver's log. */
    public static PendingMassCancel createAccountWithdrawal(int accountId, long watermark) {
        return new PendingMassCancel(accountId, MassCancels.UNSOLICITED, Protocol.ALL_INSTRUMENTS, watermark - 1);
    }

    /**
     * Returns false for a close or disable. Its copy must not overtake the halt that comes with it, because the
     * postings that the receiver accepted between the two would stay.
     */
    public static boolean maySendAhead(long requestId) {
        return requestId > 0;
    }

    public boolean isAccountWithdrawal() {
        return requestId == MassCancels.UNSOLICITED;
    }

    public boolean isOfRules5() {
        return acceptanceTimestamp != NO_TIMESTAMP && !isAccountWithdrawal();
    }

    public PendingMassCancel withFollowsTombstone(boolean value) {
        return new PendingMassCancel(accountId, requestId, instrumentId, senderId, acceptanceTimestamp, value);
    }
}
