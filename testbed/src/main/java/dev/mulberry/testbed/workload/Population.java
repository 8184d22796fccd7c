package dev.mulberry.testbed.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The accounts and instruments of a workload. Dealers have the account indexes below {@code dealerCount} and traders
 * the rest; an account's site is its index modulo {@code siteCount}.
 *
 * @param openingPostingCount the minimum number of postings before the open, spread evenly over instruments and sides
 */
public record Population(
        int siteCount, int dealerCount, int traderCount, int instrumentCount, int openingPostingCount) {
    public static final int DEFAULT_DEALER_COUNT = 400;
    public static final int DEFAULT_ACCOUNT_COUNT = 9_400;
    public static final int DEFAULT_INSTRUMENT_COUNT = 60_000;
    public static final int DEFAULT_POSTINGS_PER_INSTRUMENT = 8;

    public Population {
        if (siteCount != 1 && siteCount != 3) {
            throw new IllegalArgumentException("the site count must be 1 or 3, got " + siteCount);
        }
        if (dealerCount < siteCount || traderCount < siteCount) {
            throw new IllegalArgumentException(
                    "each site needs a dealer and a trader: the connection count must be at least " + 2 * siteCount
                            + ", got " + (dealerCount + traderCount) + " with " + dealerCount + " dealer(s)");
        }
        if (instrumentCount < 1) {
            throw new IllegalArgumentException("the instrument count must be positive, got " + instrumentCount);
        }
        if (openingPostingCount < 0) {
            throw new IllegalArgumentException(
                    "the opening posting count must not be negative, got " + openingPostingCount);
        }
    }

    /** Divides {@code accountCount} between dealers and traders in the default proportion. */
    public static Population create(int siteCount, int accountCount, int instrumentCount) {
        int dealerCount = (int) Math.max(siteCount, (long) accountCount * DEFAULT_DEALER_COUNT / DEFAULT_ACCOUNT_COUNT);
        return new Population(
                siteCount,
                dealerCount,
                accountCount - dealerCount,
                instrumentCount,
                DEFAULT_POSTINGS_PER_INSTRUMENT * instrumentCount);
    }

    public Population withOpeningPostingCount(int count) {
        return new Population(siteCount, dealerCount, traderCount, instrumentCount, count);
    }

    /** Changes the number of dealers and keeps the number of accounts. */
    public Population withDealerCount(int count) {
        return new Population(siteCount, count, getAccountCount() - count, instrumentCount, openingPostingCount);
    }

    public int getAccountCount() {
        return dealerCount + traderCount;
    }

    public int getSite(int account) {
        return account % siteCount;
    }

    public List<String> getAccountNames() {
        return IntStream.range(0, getAccountCount())
                .mapToObj(account ->
                        account < dealerCount ? "dealer-" + (account + 1) : "trader-" + (account - dealerCount + 1))
                .toList();
    }

    public List<String> getSymbols() {
        return IntStream.rangeClosed(1, instrumentCount)
                .mapToObj(number -> String.format(Locale.ROOT, "BENCH%05d", number))
                .toList();
    }
}
