package dev.mulberry.node.control;

import dev.mulberry.protocol.AccountRole;

/**
 * A party that can log on. Its id, name and role never change.
 *
 * @param maxQuantity largest quantity of one order or posting, or {@link #UNLIMITED}
 * @param maxRequestsPerSecond largest rate of requests other than cancels, or {@link #UNLIMITED}
 */
public record Account(
        int id, String name, AccountRole role, SecretHash secretHash, long maxQuantity, int maxRequestsPerSecond) {
    public static final int UNLIMITED = 0;

    public Account(int id, String name, AccountRole role, SecretHash secretHash) {
        this(id, name, role, secretHash, UNLIMITED, UNLIMITED);
    }

    public Account withSecretHash(SecretHash newSecretHash) {
        return new Account(id, name, role, newSecretHash, maxQuantity, maxRequestsPerSecond);
    }

    public Account withLimits(long newMaxQuantity, int newMaxRequestsPerSecond) {
        return new Account(id, name, role, secretHash, newMaxQuantity, newMaxRequestsPerSecond);
    }
}
