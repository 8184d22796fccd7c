package dev.mulberry.node.control.legacy;

import dev.mulberry.node.reference.ReferenceData;
import java.util.LinkedHashMap;
import java.util.Map;

/** Numbers each account's disables, so that one that was given on both sides of a partition counts once. */
public final class DisableNumbers {
    private final Map<Integer, RestrictionNumbers> numbersByAccountId = new LinkedHashMap<>();

    /** Returns the number of a disable that is ordered now. It repeats the last one if {@code isDisabled}. */
    public int chooseNumber(int accountId, boolean isDisabled) {
        return getNumbers(accountId).getHighestNumber() + (isDisabled ? 0 : 1);
    }

    public int countDisables(int accountId) {
        return getNumbers(accountId).getAddedCount();
    }

    /**
     * Records a disable that was given at {@code wallNanos}.
     *
     * @param version the first {@link ReferenceData#getVersion} that includes the disable
     * @param seenDisableCount the author's {@link #countDisables}
     */
    public void onDisabled(int accountId, int number, long version, long wallNanos, int seenDisableCount) {
        getNumbers(accountId).onAdded(number, version, wallNanos, seenDisableCount < countDisables(accountId));
    }

    public void onEnabled(int accountId, long endWallNanos) {
        getNumbers(accountId).onEnded(endWallNanos);
    }

    /** Returns the version that added the account's latest numbered disable which this site must run, or 0. */
    public long getDueVersion(int accountId) {
        return getNumbers(accountId).getDueVersion();
    }

    private RestrictionNumbers getNumbers(int accountId) {
        return numbersByAccountId.computeIfAbsent(accountId, _ -> new RestrictionNumbers());
    }
}
