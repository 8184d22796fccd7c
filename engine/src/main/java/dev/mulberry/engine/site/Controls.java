package dev.mulberry.engine.site;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.state.IntMap;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;

/** This shard's copy of the site's operator controls, and the accounts' cancel-on-disconnect timeouts. */
public final class Controls {
    public static final int ATOMIC_VERSION_RULES_VERSION = 7;

    private static final int RESUME_REVIEW_RULES_VERSION = 5;

    private static final int POLICY = 0;
    private static final int DISABLED_FEATURES = 1;
    private static final int PARK_PERCENT = 2;
    private static final int PARK_IDLE_MILLIS = 3;

    private long version;
    private long begunVersion;
    private int venueHalted;
    private final IntMap haltedInstruments;
    private final UnloggedHalts unloggedHalts;
    private final PreOpen preOpen;
    private final Counterparties counterparties;
    private final QuoteProtections quoteProtections;
    private final InstrumentControls instruments;
    private final IntMap disabledAccounts;
    private final IntMap disconnectTimeoutsMillis;
    private final SmallTable policyValues;

    // Derived from policyValues, because every order reads them.
    private PolicyKind policyKind = PolicySettings.DEFAULT.policy();
    private int disabledFeatures;

    private int rulesVersion;
    private int closeCount;
    private int resumeCount;
    private int postingCloseCount;

    public Controls(StateStore store) {
        store.addScalar("controls.version", () -> version, value -> version = value);
        store.addScalar("controls.begunVersion", () -> begunVersion, value -> begunVersion = value);
        store.addScalar("controls.venueHalted", () -> venueHalted, value -> venueHalted = (int) value);
        haltedInstruments = new IntMap(store, "controls.haltedInstruments");
        unloggedHalts = new UnloggedHalts(store);
        preOpen = new PreOpen(store);
        counterparties = new Counterparties(store);
        quoteProtections = new QuoteProtections(store);
        instruments = new InstrumentControls(store);
        disabledAccounts = new IntMap(store, "controls.disabledAccounts");
        disconnectTimeoutsMillis = new IntMap(store, "controls.disconnectTimeoutsMillis");
        policyValues = store.createSmallTable("controls.policyValues", PARK_IDLE_MILLIS + 1, 1);
        store.addScalar("controls.rulesVersion", () -> rulesVersion, value -> rulesVersion = (int) value);
        store.addScalar("controls.closeCount", () -> closeCount, value -> closeCount = (int) value);
        store.addScalar(
                "controls.postingCloseCount", () -> postingCloseCount, value -> postingCloseCount = (int) value);
        store.addScalar("controls.resumeCount", () -> resumeCount, value -> resumeCount = (int) value);
        store.addRestoreListener(this::loadPolicyValues);
        setPolicySettings(PolicySettings.DEFAULT);
    }

    public void beginEntry(int entryRulesVersion) {
        rulesVersion = entryRulesVersion;
    }

    /** Returns the version of the rules that the current entry was logged under, and must be applied under. */
    public int getRulesVersion() {
        return rulesVersion;
    }

    public long getVersion() {
        return version;
    }

    public void raiseVersion(long newVersion) {
        version = Math.max(version, newVersion);
    }

    public void beginVersion(long newVersion) {
        if (rulesVersion >= ATOMIC_VERSION_RULES_VERSION) {
            begunVersion = Math.max(begunVersion, newVersion);
        }
    }

    /**
     * Returns the version of which only some commands are applied, or 0. The controls are then a mixture of two
     * versions, which may allow what neither does.
     */
    public long getIncompleteVersion() {
        return begunVersion > version ? begunVersion : 0;
    }

    public boolean isHalted(int instrumentId) {
        return venueHalted != 0 || haltedInstruments.get(instrumentId) != 0;
    }

    /** Returns whether {@code instrumentId} or, for a negative id, the venue has a halt of its own. */
    public boolean hasOwnHalt(int instrumentId) {
        return (instrumentId < 0 ? venueHalted : haltedInstruments.get(instrumentId)) != 0;
    }

    /** Sets the halt of one instrument or, for a negative id, of the venue. Returns whether it changed. */
    public boolean setHalted(int instrumentId, boolean halted) {
        int value = halted ? 1 : 0;
        int oldValue = hasOwnHalt(instrumentId) ? 1 : 0;
        if (instrumentId < 0) {
            venueHalted = value;
        } else {
            haltedInstruments.put(instrumentId, value);
        }
        if (value < oldValue && rulesVersion >= RESUME_REVIEW_RULES_VERSION) {
            resumeCount++;
        }
        return value != oldValue;
    }

    /**
     * Counts the resumes and the changes of counterparty permissions after which a book is reviewed before its first
     * order.
     */
    public int getResumeCount() {
        return resumeCount;
    }

    /** Has each book's waiting orders reviewed before its next new order, as after a resume. */
    public void requireBookReviews() {
        resumeCount++;
    }

    public Counterparties getCounterparties() {
        return counterparties;
    }

    public QuoteProtections getQuoteProtections() {
        return quoteProtections;
    }

    public PreOpen getPreOpen() {
        return preOpen;
    }

    public UnloggedHalts getUnloggedHalts() {
        return unloggedHalts;
    }

    public int[] getHaltedInstrumentIds() {
        return haltedInstruments.getSortedKeys();
    }

    /** Returns how many closes the operator has ordered. */
    public int getCloseCount() {
        return closeCount;
    }

    /** Returns how many of them cancel all postings. */
    public int getPostingCloseCount() {
        return postingCloseCount;
    }

    public void raiseCloseCounts(int newCloseCount, int newPostingCloseCount) {
        closeCount = Math.max(getCloseCount(), newCloseCount);
        postingCloseCount = Math.max(getPostingCloseCount(), newPostingCloseCount);
    }

    public InstrumentControls getInstruments() {
        return instruments;
    }

    public boolean isDisabled(int accountId) {
        return disabledAccounts.get(accountId) != 0;
    }

    public void setDisabled(int accountId, boolean disabled) {
        disabledAccounts.put(accountId, disabled ? 1 : 0);
    }

    public int[] getDisabledAccountIds() {
        return disabledAccounts.getSortedKeys();
    }

    public int getDisconnectTimeoutMillis(int accountId) {
        return disconnectTimeoutsMillis.get(accountId);
    }

    public void setDisconnectTimeoutMillis(int accountId, int timeoutMillis) {
        disconnectTimeoutsMillis.put(accountId, Math.max(0, timeoutMillis));
    }

    public int[] getDisconnectTimeoutAccountIds() {
        return disconnectTimeoutsMillis.getSortedKeys();
    }

    public PolicyKind getPolicyKind() {
        return policyKind;
    }

    public int getDisabledFeatures() {
        return disabledFeatures;
    }

    public int getParkPercent() {
        return (int) policyValues.get(PARK_PERCENT, 0);
    }

    public int getParkIdleMillis() {
        return (int) policyValues.get(PARK_IDLE_MILLIS, 0);
    }

    public PolicySettings getPolicySettings() {
        return new PolicySettings(getPolicyKind(), getDisabledFeatures(), getParkPercent(), getParkIdleMillis());
    }

    public void setPolicySettings(PolicySettings settings) {
        policyValues.set(POLICY, 0, settings.policy().value());
        policyValues.set(DISABLED_FEATURES, 0, settings.disabledFeatures());
        policyValues.set(PARK_PERCENT, 0, Math.clamp(settings.parkPercent(), 0, 100));
        policyValues.set(PARK_IDLE_MILLIS, 0, Math.max(1, settings.parkIdleMillis()));
        loadPolicyValues();
    }

    private void loadPolicyValues() {
        policyKind = PolicyKind.get((short) policyValues.get(POLICY, 0));
        disabledFeatures = (int) policyValues.get(DISABLED_FEATURES, 0);
    }
}
