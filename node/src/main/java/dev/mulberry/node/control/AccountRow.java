package dev.mulberry.node.control;

import dev.mulberry.protocol.AccountRole;
import java.util.Objects;

/** An account as the {@code accounts.list} command shows it, without its secret hash. */
public record AccountRow(
        int id,
        String name,
        AccountRole role,
        long maxQuantity,
        int maxRequestsPerSecond,
        int suspendAfterMillis,
        boolean disabled,
        String firm) {
    /** A node of release 0.6.0 sends no firm. */
    public AccountRow {
        firm = Objects.requireNonNullElse(firm, "");
    }
}
