package dev.mulberry.node.gateway;

import dev.mulberry.node.reference.Account;

/**
 * Selects the suspension timeout of a posting that sets none. A cancel-on-disconnect does not cross a partition, so the
 * other sites must stop filling by themselves, as soon as it could have run.
 */
final class SuspensionDefaults {
    /** A shorter timeout would suspend postings during every failover of their home. */
    private static final int MIN_DERIVED_TIMEOUT_MILLIS = 1000;

    private SuspensionDefaults() {}

    /**
     * Returns the shorter of the account's timeout and that which {@code disconnectTimeoutMillis} implies, or 0 for
     * none.
     */
    static int selectTimeoutMillis(Account account, int disconnectTimeoutMillis) {
        if (disconnectTimeoutMillis == 0) {
            return account.suspendAfterMillis();
        }
        int derivedMillis = Math.max(disconnectTimeoutMillis, MIN_DERIVED_TIMEOUT_MILLIS);
        return account.suspendAfterMillis() == Account.UNLIMITED
                ? derivedMillis
                : Math.min(derivedMillis, account.suspendAfterMillis());
    }
}
