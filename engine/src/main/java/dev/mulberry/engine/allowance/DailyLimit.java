package dev.mulberry.engine.allowance;

/**
 * A firm's limit on the value of a day's fills.
 *
 * @param maxValue the limit, or the last one if it is not {@code active}
 * @param reductionTotal the sum of all reductions of the limit. It tells how far a site that missed some of them may be
 *     over its share
 * @param activationCount how often the firm has been given a limit while it had none. A shard can miss a removal
 */
public record DailyLimit(long maxValue, long reductionTotal, boolean active, int activationCount) {
    public static final int FIRST_RULES_VERSION = 6;

    /**
     * From this version, a limit that has room changes no order's fills, and allowance that no order needs returns to
     * where it came from.
     */
    public static final int NEUTRAL_RULES_VERSION = 7;

    public static final DailyLimit NONE = new DailyLimit(0, 0, false, 0);

    /** Leaves room to add the reductions to any balance. */
    public static final long MAX_REDUCTION_TOTAL = Long.MAX_VALUE / 4;

    /** Returns the limit after the operator has set it to {@code newMaxValue}, or removed it with 0. */
    public DailyLimit withMaxValue(long newMaxValue) {
        return newMaxValue == 0
                ? new DailyLimit(maxValue, reductionTotal, false, activationCount)
                : new DailyLimit(
                        newMaxValue,
                        reductionTotal + Math.max(0, maxValue - newMaxValue),
                        true,
                        activationCount + (active ? 0 : 1));
    }

    public DailyLimit withActivationCount(int count) {
        return new DailyLimit(maxValue, reductionTotal, active, count);
    }

    /** Returns 0 for no limit. */
    public long getActiveMaxValue() {
        return active ? maxValue : 0;
    }
}
