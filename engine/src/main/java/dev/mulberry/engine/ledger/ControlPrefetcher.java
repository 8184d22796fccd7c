package dev.mulberry.engine.ledger;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.engine.site.InstrumentControls;
import dev.mulberry.engine.site.QuoteProtections;
import dev.mulberry.engine.state.CacheLineLoader;

/**
 * Loads the rows that the venue controls read when an order meets the best posting of its book. It extends the passes
 * of {@link RowPrefetcher}, and likewise only reads. Unless a dealer is protected, an order without a firm costs one
 * read, and none in a venue without firms.
 */
final class ControlPrefetcher {
    private final CacheLineLoader loader;
    private final Postings postings;
    private final Counterparties counterparties;
    private final QuoteProtections protections;
    private final InstrumentControls instruments;
    private final Allowances allowances;
    private final int[] orderAccountIds;
    private final int[] clientFirmIds;
    private final int[] bestPostings;

    /** First each dealer's account id, and then its firm id. */
    private final int[] dealerIds;

    private int accountCount;
    private int orderCount;

    /** {@code capacity} is the most calls of {@link #addOrder} before each {@link #loadRows}. */
    ControlPrefetcher(ShardState state, int capacity) {
        loader = state.store().getLoader();
        postings = state.postings();
        counterparties = state.controls().getCounterparties();
        protections = state.controls().getQuoteProtections();
        instruments = state.controls().getInstruments();
        allowances = state.allowances();
        orderAccountIds = new int[capacity];
        clientFirmIds = new int[capacity];
        bestPostings = new int[capacity];
        dealerIds = new int[capacity];
    }

    /** Takes the account of every order. Beyond the capacity, one is dropped. */
    void addAccount(int accountId) {
        if (!counterparties.mayHaveFirms()) {
            return;
        }
        counterparties.prefetchFirmId(accountId, loader);
        orderAccountIds[accountCount] = accountId;
        accountCount = Math.min(accountCount + 1, orderAccountIds.length - 1);
    }

    /** Call once the lines of {@link #addAccount} have been loaded. */
    void prefetchAllowances() {
        if (accountCount > 0 && (allowances.hasLimits() || allowances.countsAllFirms())) {
            for (int index = 0; index < accountCount; index++) {
                allowances.prefetchFirm(counterparties.getFirmId(orderAccountIds[index]), loader);
            }
        }
        accountCount = 0;
    }

    /** Takes one order of each book that is looked up. */
    void addOrder(int accountId, int instrumentId, int bestPosting) {
        int firmId = counterparties.getFirmId(accountId);
        if (firmId != Counterparties.NO_FIRM || protections.isActive()) {
            instruments.prefetchPriceType(instrumentId, loader);
            clientFirmIds[orderCount] = firmId;
            bestPostings[orderCount++] = bestPosting;
        }
    }

    /** The rows of the best postings must have been loaded. */
    void loadRows() {
        if (orderCount == 0) {
            return;
        }
        for (int index = 0; index < orderCount; index++) {
            dealerIds[index] = postings.getAccountId(bestPostings[index]);
            counterparties.prefetchFirmId(dealerIds[index], loader);
            protections.prefetchAccount(dealerIds[index], loader);
        }
        loader.loadLines();
        for (int index = 0; index < orderCount; index++) {
            dealerIds[index] = counterparties.getFirmId(dealerIds[index]);
            counterparties.prefetchDealerRule(dealerIds[index], loader);
        }
        loader.loadLines();
        for (int index = 0; index < orderCount; index++) {
            counterparties.prefetchException(dealerIds[index], clientFirmIds[index], loader);
        }
        loader.loadLines();
        orderCount = 0;
    }
}
