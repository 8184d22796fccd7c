package dev.mulberry.node.reference;

/**
 * The time at which an operator gave a close or a disable.
 *
 * @param version the first {@link ReferenceData#getVersion} that includes the change
 * @param accountId the disabled account, or {@code Withdrawals.ALL_ACCOUNTS} for a close
 * @param endWallNanos the time of the resume or enable, if {@code version} is that change's, and otherwise 0
 */
public record OperatorCutoff(long version, int accountId, boolean cancelPostings, long wallNanos, long endWallNanos) {
    public OperatorCutoff withEnd(long endVersion, long newEndWallNanos) {
        return new OperatorCutoff(endVersion, accountId, cancelPostings, wallNanos, newEndWallNanos);
    }
}
