package dev.mulberry.node.gateway;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.Reason;
import org.jspecify.annotations.Nullable;

/** Counts one {@link ClientResource} on one gateway loop, for each account and for all together. */
final class MemoryLimit {
    /**
     * An account that uses at most this part of its limit may take the loop to twice its limit, so others cannot lock
     * it out.
     */
    private static final int LIGHT_USE_DIVISOR = 256;

    private final int resourceIndex;
    private final long accountLimit;
    private final long loopLimit;
    private final Rejection accountRejection;
    private final Rejection loopRejection;
    private long usedUnits;

    @SuppressWarnings("EnumOrdinal") // The index never leaves the process.
    MemoryLimit(ClientResource resource, NodeSettings settings) {
        resourceIndex = resource.ordinal();
        accountLimit = resource.getAccountLimit(settings);
        loopLimit = resource.getLoopLimit(settings);
        accountRejection = new Rejection(
                Reason.OVERLOADED,
                "the account is at its limit of " + accountLimit + " " + resource.getDescription()
                        + " on this gateway loop");
        loopRejection = new Rejection(
                Reason.OVERLOADED,
                "this gateway loop is at its limit of " + loopLimit + " " + resource.getDescription()
                        + ", which follows from heap_mib");
    }

    long getUsedUnits() {
        return usedUnits;
    }

    long getUsedUnits(AccountUsage account) {
        return account.usedUnits[resourceIndex];
    }

    void addUnits(AccountUsage account, long delta) {
        account.usedUnits[resourceIndex] += delta;
        usedUnits += delta;
    }

    /** Takes one unit and returns null, or returns why the account gets none. */
    @Nullable
    Rejection acquireUnit(AccountUsage account) {
        Rejection rejection = checkRoom(account, 1);
        if (rejection == null) {
            addUnits(account, 1);
        }
        return rejection;
    }

    /** Returns why the account gets no further unit under both limits divided by {@code divisor}, or null. */
    @Nullable
    Rejection checkRoom(AccountUsage account, int divisor) {
        long accountUnits = getUsedUnits(account);
        if (accountUnits * divisor >= accountLimit) {
            return accountRejection;
        }
        boolean lightUse = accountUnits * LIGHT_USE_DIVISOR <= accountLimit;
        return (lightUse ? usedUnits < loopLimit + loopLimit / divisor : usedUnits * divisor < loopLimit)
                ? null
                : loopRejection;
    }

    /**
     * Returns whether the account or the loop is above its limit divided by {@code divisor}, and
     * {@code connectionUnits} is more than one connection's equal share of that.
     */
    boolean isShareExceeded(AccountUsage account, long connectionUnits, MemoryLimit connections, int divisor) {
        return Math.min(getUsedUnits(account), connectionUnits * connections.getUsedUnits(account)) * divisor
                        > accountLimit
                || Math.min(usedUnits, connectionUnits * connections.usedUnits) * divisor > loopLimit;
    }
}
