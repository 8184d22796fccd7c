package dev.mulberry.node.reference;

/**
 * A close or a disable that each shard must run.
 *
 * @param version the first {@link ReferenceData#getVersion} that includes the change
 * @param accountId the disabled account, or {@code Withdrawals.ALL_ACCOUNTS} for a close
 * @param withdrawalId negative, or 0 for a change from before rules version 6, which alone uses the remaining fields
 * @param sequence the change's position in the log of {@code operatorSite}, which committed it at {@code wallNanos}
 */
public record OperatorWatermark(
        long version,
        int accountId,
        boolean cancelPostings,
        long withdrawalId,
        long wallNanos,
        int operatorSite,
        int sequence) {}
