package dev.mulberry.client.model;

import dev.mulberry.protocol.AccountRole;
import org.jspecify.annotations.Nullable;

/**
 * An account to create, or whose limits to update.
 *
 * @param secret used only if the account is new; may be empty otherwise
 * @param maxQuantity largest quantity of one order or posting: 0 for no limit, null to keep the current one
 * @param maxRequestsPerSecond largest request rate: 0 for no limit, null to keep the current one
 * @param suspendAfterMillis the suspension timeout of a posting that sets none: 0 for none, null to keep the current
 *     one
 * @param firm the firm of a trader or dealer, which is created with its first account and is then permanent; empty to
 *     keep the current one
 */
public record AccountDefinition(
        String name,
        AccountRole role,
        String secret,
        @Nullable Long maxQuantity,
        @Nullable Long maxRequestsPerSecond,
        @Nullable Long suspendAfterMillis,
        String firm) {
    public AccountDefinition(
            String name,
            AccountRole role,
            String secret,
            @Nullable Long maxQuantity,
            @Nullable Long maxRequestsPerSecond,
            @Nullable Long suspendAfterMillis) {
        this(name, role, secret, maxQuantity, maxRequestsPerSecond, suspendAfterMillis, "");
    }

    public AccountDefinition(
            String name,
            AccountRole role,
            String secret,
            @Nullable Long maxQuantity,
            @Nullable Long maxRequestsPerSecond) {
        this(name, role, secret, maxQuantity, maxRequestsPerSecond, null);
    }

    public AccountDefinition(String name, AccountRole role, String secret) {
        this(name, role, secret, null, null);
    }

    public AccountDefinition withSecret(String newSecret) {
        return new AccountDefinition(
                name, role, newSecret, maxQuantity, maxRequestsPerSecond, suspendAfterMillis, firm);
    }

    public AccountDefinition withFirm(String newFirm) {
        return new AccountDefinition(
                name, role, secret, maxQuantity, maxRequestsPerSecond, suspendAfterMillis, newFirm);
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return name + " (" + role + ")";
    }
}
