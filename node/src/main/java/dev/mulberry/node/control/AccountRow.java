package dev.mulberry.node.control;

import dev.mulberry.protocol.AccountRole;

/** An account as the {@code accounts.list} command shows it, without its secret hash. */
public record AccountRow(
        int id,
        String name,
        AccountRole role,
        long maxQuantity,
        int maxRequestsPerSecond,
        int suspendAfterMillis,
        boolean disabled) {}
