package dev.mulberry.engine.state;

import java.util.Arrays;
import org.agrona.BitUtil;

/** One count per account. The engine's thread writes; any thread may read, and may see slightly old values. */
final class AccountCounts {
    /** Accounts whose ids are equal in these bits share a count, which bounds the array. */
    private static final int ACCOUNT_MASK = (1 << 16) - 1;

    private volatile int[] countsByAccount = {};

    /** Returns the new count. */
    int addCount(int accountId, int delta) {
        int slot = accountId & ACCOUNT_MASK;
        int[] counts = countsByAccount;
        if (slot >= counts.length) {
            counts = Arrays.copyOf(counts, BitUtil.findNextPositivePowerOfTwo(slot + 1));
            countsByAccount = counts;
        }
        counts[slot] += delta;
        return counts[slot];
    }

    int getCount(int accountId) {
        return getCount(countsByAccount, accountId);
    }

    int sumCounts(int[] accountIds, int accountCount) {
        int[] counts = countsByAccount;
        int sum = 0;
        for (int index = 0; index < accountCount; index++) {
            sum += getCount(counts, accountIds[index]);
        }
        return sum;
    }

    private static int getCount(int[] counts, int accountId) {
        return (accountId & ACCOUNT_MASK) < counts.length ? counts[accountId & ACCOUNT_MASK] : 0;
    }
}
