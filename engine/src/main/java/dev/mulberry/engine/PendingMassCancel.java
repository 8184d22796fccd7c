package dev.mulberry.engine;

/**
 * A logged mass cancel that another site has yet to acknowledge.
 *
 * @param acceptanceTimestamp for an unsolicited one, the last timestamp that it covers in the log of that site
 * @param followsTombstone whether that site may lack a tombstone of the account, and so must not log a copy
 */
public record PendingMassCancel(
        int accountId, long requestId, int instrumentId, long acceptanceTimestamp, boolean followsTombstone) {
    public PendingMassCancel(int accountId, long requestId, int instrumentId, long acceptanceTimestamp) {
        this(accountId, requestId, instrumentId, acceptanceTimestamp, /* followsTombstone= */ false);
    }

    public PendingMassCancel withFollowsTombstone(boolean value) {
        return new PendingMassCancel(accountId, requestId, instrumentId, acceptanceTimestamp, value);
    }
}
