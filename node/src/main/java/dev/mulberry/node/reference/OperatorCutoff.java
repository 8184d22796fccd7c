package dev.mulberry.node.reference;

/**
 * The time at which an operator gave a close or a disable.
 *
 * @param version the first {@link ReferenceData#getVersion} that includes the change
 * @param accountId the disabled account, or {@code Withdrawals.ALL_ACCOUNTS} for a close
 * @param sequence the change's position in the log of {@code operatorSite}, which committed it
 */
public record OperatorCutoff(
        long version, int accountId, boolean cancelPostings, long wallNanos, int operatorSite, int sequence) {}
