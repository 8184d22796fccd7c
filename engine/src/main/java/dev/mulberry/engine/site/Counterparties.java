package dev.mulberry.engine.site;

import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import java.util.BitSet;

/**
 * This shard's copy of each account's firm, and of the client firms with which each dealer firm trades. A check reads
 * at most three cells, whatever the number of firms. See journal/decisions/counterparty-permissions.md.
 */
public final class Counterparties {
    public static final int FIRST_RULES_VERSION = 6;

    /** The firm of the accounts that have none. They are unrelated to each other. */
    public static final int NO_FIRM = 0;

    private static final RowLayout DEALER_LAYOUT = new RowLayout();
    private static final int FIRST_WORD = DEALER_LAYOUT.addInt();
    private static final int WORD_COUNT = DEALER_LAYOUT.addInt();
    private static final int BLOCKS_BY_DEFAULT = DEALER_LAYOUT.addInt();

    /** Two accounts in each row. */
    private final Table firmIds;

    /** By firm id. */
    private final Table dealers;

    /** Each dealer firm's range has a bit for each client firm that is an exception to its default. */
    private final Table exceptionWords;

    private int accountCount;
    private int allocatedWordCount;
    private int defaultBlockCount;

    /** False while {@link #firmIds} has no page, so that a venue without firms does not load it. Derived. */
    private boolean hasFirms;

    Counterparties(StateStore store) {
        firmIds = store.createTable("counterparties.firmIds", 1);
        dealers = store.createTable("counterparties.dealers", DEALER_LAYOUT.getWidth());
        exceptionWords = store.createTable("counterparties.exceptionWords", 1);
        store.addScalar("counterparties.accountCount", () -> accountCount, value -> accountCount = (int) value);
        store.addScalar(
                "counterparties.allocatedWordCount",
                () -> allocatedWordCount,
                value -> allocatedWordCount = (int) value);
        store.addScalar(
                "counterparties.defaultBlockCount", () -> defaultBlockCount, value -> defaultBlockCount = (int) value);
        store.addRestoreListener(() -> hasFirms = firmIds.getRowLimit() > 0);
    }

    public int getFirmId(int accountId) {
        return hasFirms ? firmIds.getInt(accountId >> 1, accountId & 1) : NO_FIRM;
    }

    /** Returns false if no account has a firm. */
    public boolean mayHaveFirms() {
        return hasFirms;
    }

    public void prefetchFirmId(int accountId, CacheLineLoader loader) {
        loader.addLine(firmIds.getAddress(accountId >> 1));
    }

    public void prefetchDealerRule(int dealerFirmId, CacheLineLoader loader) {
        loader.addLine(dealers.getAddress(dealerFirmId));
    }

    public void prefetchException(int dealerFirmId, int clientFirmId, CacheLineLoader loader) {
        loader.addLine(exceptionWords.getAddress(dealers.getInt(dealerFirmId, FIRST_WORD) + clientFirmId / Long.SIZE));
    }

    /** Returns the number of accounts whose firms this shard has, or 0 under earlier rules. */
    public int getAccountCount() {
        return accountCount;
    }

    /**
     * Returns whether the account was created after the reference data that this shard has, so that its firm is
     * unknown.
     */
    public boolean lacksAccount(int accountId) {
        return accountId >= accountCount && accountCount > 0;
    }

    /** Returns false if {@link #isBlocked} is false for every dealer. */
    public boolean mayBlockFirm(int clientFirmId) {
        return (clientFirmId | defaultBlockCount) != 0;
    }

    /**
     * Returns whether the client firm may not trade with the dealer's account. A dealer of an unknown firm counts as
     * blocked.
     */
    public boolean isBlocked(int clientFirmId, int dealerAccountId) {
        int dealerFirmId = getFirmId(dealerAccountId);
        if (dealerFirmId == NO_FIRM) {
            return lacksAccount(dealerAccountId);
        }
        boolean isException = (getWord(dealerFirmId, clientFirmId / Long.SIZE) & (1L << clientFirmId)) != 0;
        return dealerFirmId == clientFirmId || blocksByDefault(dealerFirmId) != isException;
    }

    /** Returns whether {@link #setDealerRule} with these arguments would change nothing. */
    public boolean hasDealerRule(int dealerFirmId, boolean blocksByDefault, BitSet exceptionFirmIds) {
        long[] words = new long[dealers.getInt(dealerFirmId, WORD_COUNT)];
        for (int index = 0; index < words.length; index++) {
            words[index] = getWord(dealerFirmId, index);
        }
        return blocksByDefault(dealerFirmId) == blocksByDefault
                && BitSet.valueOf(words).equals(exceptionFirmIds);
    }

    public void setFirmId(int accountId, int firmId) {
        if (firmId != getFirmId(accountId)) {
            firmIds.setInt(accountId >> 1, accountId & 1, firmId);
            hasFirms = true;
        }
    }

    public void raiseAccountCount(int newAccountCount) {
        accountCount = Math.max(accountCount, newAccountCount);
    }

    /**
     * Replaces the rule of a dealer firm. A range that grows at least doubles, so abandoned ranges take less than the
     * live ones.
     */
    public void setDealerRule(int dealerFirmId, boolean blocksByDefault, BitSet exceptionFirmIds) {
        defaultBlockCount += (blocksByDefault ? 1 : 0) - dealers.getInt(dealerFirmId, BLOCKS_BY_DEFAULT);
        dealers.setInt(dealerFirmId, BLOCKS_BY_DEFAULT, blocksByDefault ? 1 : 0);
        long[] words = exceptionFirmIds.toLongArray();
        int wordCount = dealers.getInt(dealerFirmId, WORD_COUNT);
        if (words.length > wordCount) {
            wordCount = Math.max(words.length, 2 * wordCount);
            dealers.setInt(dealerFirmId, FIRST_WORD, allocatedWordCount);
            dealers.setInt(dealerFirmId, WORD_COUNT, wordCount);
            allocatedWordCount += wordCount;
        }
        int firstWord = dealers.getInt(dealerFirmId, FIRST_WORD);
        for (int index = 0; index < wordCount; index++) {
            exceptionWords.set(firstWord + index, 0, index < words.length ? words[index] : 0);
        }
    }

    private boolean blocksByDefault(int dealerFirmId) {
        return dealers.getInt(dealerFirmId, BLOCKS_BY_DEFAULT) != 0;
    }

    private long getWord(int dealerFirmId, int index) {
        return index < dealers.getInt(dealerFirmId, WORD_COUNT)
                ? exceptionWords.get(dealers.getInt(dealerFirmId, FIRST_WORD) + index, 0)
                : 0;
    }
}
