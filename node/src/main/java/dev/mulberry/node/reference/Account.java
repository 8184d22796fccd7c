package dev.mulberry.node.reference;

import dev.mulberry.protocol.AccountRole;
import java.util.regex.Pattern;

/**
 * A party that can log on. Its id, name and role never change, nor does its firm once it has one.
 *
 * @param maxQuantity largest quantity of one order or posting, or {@link #UNLIMITED}
 * @param maxRequestsPerSecond largest rate of requests other than cancels, or {@link #UNLIMITED}
 * @param suspendAfterMillis the suspension timeout of a posting that sets none, or {@link #UNLIMITED}
 */
public record Account(
        int id,
        String name,
        AccountRole role,
        SecretHash secretHash,
        long maxQuantity,
        int maxRequestsPerSecond,
        int suspendAfterMillis,
        Firm firm) {
    public static final int UNLIMITED = 0;

    public static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");

    public Account(int id, String name, AccountRole role, SecretHash secretHash) {
        this(id, name, role, secretHash, UNLIMITED, UNLIMITED, UNLIMITED, Firm.NONE);
    }

    /** Returns {@code name}, or throws {@link IllegalArgumentException} if no account may have it. */
    public static String requireValidName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("account name '" + name + "' does not match " + NAME);
        }
        return name;
    }

    public Account withSecretHash(SecretHash newSecretHash) {
        return new Account(id, name, role, newSecretHash, maxQuantity, maxRequestsPerSecond, suspendAfterMillis, firm);
    }

    public Account withLimits(long newMaxQuantity, int newMaxRequestsPerSecond) {
        return new Account(
                id, name, role, secretHash, newMaxQuantity, newMaxRequestsPerSecond, suspendAfterMillis, firm);
    }

    public Account withSuspendAfterMillis(int newSuspendAfterMillis) {
        return new Account(id, name, role, secretHash, maxQuantity, maxRequestsPerSecond, newSuspendAfterMillis, firm);
    }

    public Account withFirm(Firm newFirm) {
        return new Account(id, name, role, secretHash, maxQuantity, maxRequestsPerSecond, suspendAfterMillis, newFirm);
    }
}
