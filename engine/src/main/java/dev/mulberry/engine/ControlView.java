package dev.mulberry.engine;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.engine.site.InstrumentControls;
import dev.mulberry.engine.site.PriceBand;
import dev.mulberry.engine.site.QuoteProtections;
import dev.mulberry.protocol.PriceType;

/** The operator's controls that a {@link ShardEngine} has applied. Only a committed entry changes them. */
public final class ControlView {
    private final ShardState state;

    ControlView(ShardState state) {
        this.state = state;
    }

    /** Returns the account's cancel-on-disconnect timeout, or 0. */
    public int getDisconnectTimeoutMillis(int accountId) {
        return state.controls().getDisconnectTimeoutMillis(accountId);
    }

    /** Returns the accounts that have a cancel-on-disconnect timeout, ascending. */
    public int[] getDisconnectTimeoutAccountIds() {
        return state.controls().getDisconnectTimeoutAccountIds();
    }

    /** Returns how many of the operator's closes this shard has applied. */
    public int getCloseCount() {
        return state.controls().getCloseCount();
    }

    /** Returns the number of the last applied close that cancels all postings, or 0. */
    public int getPostingCloseCount() {
        return state.controls().getPostingCloseCount();
    }

    public long getControlVersion() {
        return state.controls().getVersion();
    }

    /** Returns the control version of which only some commands are applied, or 0. */
    public long getIncompleteVersion() {
        return state.controls().getIncompleteVersion();
    }

    /** Returns whether the instrument or the venue is halted. {@code instrumentId} -1 asks about the venue alone. */
    public boolean isHalted(int instrumentId) {
        return state.controls().isHalted(instrumentId);
    }

    /** Returns whether the venue's halt admits postings. */
    public boolean isPreOpen() {
        return state.controls().getPreOpen().isActive();
    }

    /** Returns the instruments that are halted individually, ascending. */
    public int[] getHaltedInstrumentIds() {
        return state.controls().getHaltedInstrumentIds();
    }

    /** Returns whether the engine has applied these quantity rules and this delisting of the instrument. */
    public boolean hasInstrumentControls(int instrumentId, int lotSize, int minFillQuantity, boolean delisted) {
        InstrumentControls instruments = state.controls().getInstruments();
        return instruments.getLotSize(instrumentId) == lotSize
                && instruments.getMinFillQuantity(instrumentId) == minFillQuantity
                && instruments.isDelisted(instrumentId) == delisted;
    }

    public boolean hasValueRules(int instrumentId, long maxOrderValue, PriceType priceType) {
        InstrumentControls instruments = state.controls().getInstruments();
        return instruments.getMaxOrderValue(instrumentId) == maxOrderValue
                && instruments.getPriceType(instrumentId) == priceType;
    }

    public PriceBand getPriceBand(int instrumentId) {
        return state.controls().getInstruments().getPriceBand(instrumentId);
    }

    /** Returns the firms' allowances, for reading only. */
    public Allowances getAllowances() {
        return state.allowances();
    }

    /** Returns the firms and their permissions, for reading only. */
    public Counterparties getCounterparties() {
        return state.controls().getCounterparties();
    }

    /** Returns the dealers' quote protections, for reading only. */
    public QuoteProtections getQuoteProtections() {
        return state.controls().getQuoteProtections();
    }

    /** Returns the value of a trade in units of the currency, rounded up. */
    public long computeValue(int instrumentId, long price, long quantity) {
        return state.controls().getInstruments().computeValue(instrumentId, price, quantity);
    }

    /** Returns the disabled accounts, ascending. */
    public int[] getDisabledAccountIds() {
        return state.controls().getDisabledAccountIds();
    }

    public PolicySettings getPolicySettings() {
        return state.controls().getPolicySettings();
    }
}
