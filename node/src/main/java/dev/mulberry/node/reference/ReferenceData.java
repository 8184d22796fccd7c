package dev.mulberry.node.reference;

import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.RiskRules;
import dev.mulberry.protocol.TradingPhase;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the venue's instruments, accounts, halts, settings and site orders. The control loop
 * publishes each version through a volatile field; any thread may read it, and lookups allocate nothing.
 *
 * <p>Fields are assigned only by the {@code with} methods, on a copy that has not been published yet.
 */
public final class ReferenceData {
    /** The account, with id 0, whose secret comes from the cluster's configuration. */
    public static final String INITIAL_OPERATOR_NAME = "operator";

    /** A linked list, newest first, which all versions share. */
    private record WatermarkNode(
            OperatorWatermark watermark, @Nullable WatermarkNode previous) {}

    private long version;
    private NameTable<Instrument> instruments = new NameTable<>(Instrument::id, Instrument::symbol);
    private NameTable<Account> accounts = new NameTable<>(Account::id, Account::name);
    private Firms firms = Firms.EMPTY;
    private SortedMap<Integer, QuoteProtectionSetting> quoteProtectionsByAccountId = Collections.emptySortedMap();
    private SortedMap<Integer, DealerPermissions> permissionsByDealerFirmId = Collections.emptySortedMap();
    private boolean venueHalted;
    private boolean preOpen;
    private @Nullable ScheduleState scheduleState;
    private int closeCount;
    private int postingCloseCount;
    private RestrictionVersion restrictionVersion = RestrictionVersion.INITIAL;
    private SortedMap<Integer, Long> disableVersionsByAccountId = Collections.emptySortedMap();
    private @Nullable WatermarkNode lastWatermark;
    private BitSet haltedInstruments = new BitSet();
    private BitSet delistedInstruments = new BitSet();
    private PagedList<InstrumentRules> instrumentRules = new PagedList<>();
    private RiskRulesTable riskRules = RiskRulesTable.EMPTY;
    private PriceTypeHistory priceTypeHistory = PriceTypeHistory.EMPTY;
    private SortedMap<Integer, DailyLimit> dailyLimitsByFirmId = Collections.emptySortedMap();
    private BitSet disabledAccounts = new BitSet();
    private SortedMap<String, String> settings = Collections.emptySortedMap();
    private List<SiteState> sites;
    private boolean ownInstallationRetired;

    private ReferenceData(int siteCount) {
        sites = Collections.nCopies(siteCount, SiteState.INITIAL);
    }

    private ReferenceData(ReferenceData original) {
        version = original.version;
        instruments = original.instruments;
        accounts = original.accounts;
        firms = original.firms;
        quoteProtectionsByAccountId = original.quoteProtectionsByAccountId;
        permissionsByDealerFirmId = original.permissionsByDealerFirmId;
        venueHalted = original.venueHalted;
        preOpen = original.preOpen;
        scheduleState = original.scheduleState;
        closeCount = original.closeCount;
        restrictionVersion = original.restrictionVersion;
        disableVersionsByAccountId = original.disableVersionsByAccountId;
        postingCloseCount = original.postingCloseCount;
        lastWatermark = original.lastWatermark;
        haltedInstruments = original.haltedInstruments;
        delistedInstruments = original.delistedInstruments;
        instrumentRules = original.instrumentRules;
        riskRules = original.riskRules;
        priceTypeHistory = original.priceTypeHistory;
        dailyLimitsByFirmId = original.dailyLimitsByFirmId;
        disabledAccounts = original.disabledAccounts;
        settings = original.settings;
        sites = original.sites;
        ownInstallationRetired = original.ownInstallationRetired;
    }

    /** Returns version 0, which must be the same on every node of a cluster. */
    public static ReferenceData createInitial(int siteCount, SecretHash operatorSecretHash) {
        return new ReferenceData(siteCount)
                .withAccounts(List.of(new Account(0, INITIAL_OPERATOR_NAME, AccountRole.OPERATOR, operatorSecretHash)));
    }

    /** Returns the number of changes applied. Versions are comparable within a site, but not between sites. */
    public long getVersion() {
        return version;
    }

    public RestrictionVersion getRestrictionVersion() {
        return restrictionVersion;
    }

    /** Returns the account that the node's configuration defines. */
    public Account getInitialOperator() {
        return getAccounts().getFirst();
    }

    /** Returns false until a started node has caught up with its site's control group. */
    public boolean isLoaded() {
        return version > 0;
    }

    public @Nullable Instrument findInstrument(int instrumentId) {
        return instruments.findById(instrumentId);
    }

    public @Nullable Instrument findInstrument(String symbol) {
        return instruments.findByName(symbol);
    }

    /** Returns all instruments, indexed by id. */
    public List<Instrument> getInstruments() {
        return instruments.getRows();
    }

    public @Nullable Account findAccount(int accountId) {
        return accounts.findById(accountId);
    }

    public @Nullable Account findAccount(String name) {
        return accounts.findByName(name);
    }

    /** Returns all accounts, indexed by id. */
    public List<Account> getAccounts() {
        return accounts.getRows();
    }

    public Firms getFirms() {
        return firms;
    }

    /** Returns the permissions by dealer firm id. The map, and each value, is the same object until it changes. */
    public SortedMap<Integer, DealerPermissions> getDealerPermissions() {
        return permissionsByDealerFirmId;
    }

    public DealerPermissions getDealerPermissions(int dealerFirmId) {
        return permissionsByDealerFirmId.getOrDefault(dealerFirmId, DealerPermissions.NONE);
    }

    /**
     * Returns by account id the setting of each dealer that has ever had one. The map is the same object until it
     * changes.
     */
    public SortedMap<Integer, QuoteProtectionSetting> getQuoteProtections() {
        return quoteProtectionsByAccountId;
    }

    /** Returns whether the whole venue refuses orders. */
    public boolean isVenueHalted() {
        return getPhase() != TradingPhase.OPEN;
    }

    /** Returns the stricter of the operators' phase and the schedule's. */
    public TradingPhase getPhase() {
        TradingPhase phase = getOperatorPhase();
        return scheduleState != null && scheduleState.phase().compareTo(phase) < 0 ? scheduleState.phase() : phase;
    }

    public TradingPhase getOperatorPhase() {
        return venueHalted ? TradingPhase.CLOSED : preOpen ? TradingPhase.PRE_OPEN : TradingPhase.OPEN;
    }

    public @Nullable ScheduleState getScheduleState() {
        return scheduleState;
    }

    public int getCloseCount() {
        return closeCount;
    }

    /** Returns a number that rises with each close that cancels all postings. */
    public int getPostingCloseCount() {
        return postingCloseCount;
    }

    /** Returns whether the instrument is halted or delisted, or the whole venue is halted. */
    public boolean isHalted(int instrumentId) {
        return isVenueHalted() || haltedInstruments.get(instrumentId) || isDelisted(instrumentId);
    }

    /** Returns the ids, ascending, of the instruments that are halted individually. */
    public IntStream getHaltedInstrumentIds() {
        return haltedInstruments.stream();
    }

    public boolean isDelisted(int instrumentId) {
        return instrumentId >= 0 && delistedInstruments.get(instrumentId);
    }

    public IntStream getDelistedInstrumentIds() {
        return delistedInstruments.stream();
    }

    /** Returns {@link InstrumentRules#NONE} for an unknown id. */
    public InstrumentRules getInstrumentRules(int instrumentId) {
        return Objects.requireNonNullElse(instrumentRules.findElement(instrumentId), InstrumentRules.NONE);
    }

    public RiskRulesTable getRiskRules() {
        return riskRules;
    }

    /** Returns the price type that gives the value of a trade with {@code timestamp}. */
    public PriceType getPriceType(int instrumentId, long timestamp) {
        return priceTypeHistory.getPriceType(
                instrumentId, timestamp, riskRules.getRules(instrumentId).priceType());
    }

    public DailyLimit getDailyLimit(int firmId) {
        return dailyLimitsByFirmId.getOrDefault(firmId, DailyLimit.NONE);
    }

    /** Returns the limits, by firm id, of the firms that have ever had one. */
    public SortedMap<Integer, DailyLimit> getDailyLimits() {
        return dailyLimitsByFirmId;
    }

    /** Returns the schedule's zone, or UTC without a schedule. */
    public ZoneId getTimeZone() {
        return scheduleState == null
                ? ZoneId.of("UTC")
                : scheduleState.schedule().timeZone();
    }

    public boolean isDisabled(int accountId) {
        return disabledAccounts.get(accountId);
    }

    public IntStream getDisabledAccountIds() {
        return disabledAccounts.stream();
    }

    /**
     * Returns the ids, ascending, of the accounts that a change after {@code earlierVersion} disabled, even if they are
     * enabled again.
     */
    public IntStream getAccountIdsDisabledAfter(long earlierVersion) {
        return disableVersionsByAccountId.entrySet().stream()
                .filter(entry -> entry.getValue() > earlierVersion)
                .mapToInt(Map.Entry::getKey);
    }

    /** Returns the closes and disables that follow {@code earlierVersion}, newest first. */
    public Stream<OperatorWatermark> getWatermarksAfter(long earlierVersion) {
        return Stream.iterate(lastWatermark, Objects::nonNull, WatermarkNode::previous)
                .map(WatermarkNode::watermark)
                .takeWhile(watermark -> watermark.version() > earlierVersion);
    }

    /** Returns the settings that operators have changed. The component that reads a key defines its format. */
    public SortedMap<String, String> getSettings() {
        return settings;
    }

    public int getSiteCount() {
        return sites.size();
    }

    public SiteState getSiteState(int site) {
        return sites.get(site);
    }

    /** Returns whether a retire order names this very installation of the node's site, rather than a predecessor. */
    public boolean isOwnInstallationRetired() {
        return ownInstallationRetired;
    }

    /** Returns the site that writes instruments, accounts and venue settings: the oldest active one, or -1. */
    public int getWriterSite() {
        int writerSite = -1;
        for (int site = 0; site < sites.size(); site++) {
            SiteState state = sites.get(site);
            if (!state.retired()
                    && (writerSite < 0
                            || state.incarnation() < sites.get(writerSite).incarnation())) {
                writerSite = site;
            }
        }
        return writerSite;
    }

    /** Appends {@code newInstruments}, whose ids must continue the existing ones. */
    public ReferenceData withInstruments(List<Instrument> newInstruments) {
        ReferenceData copy = new ReferenceData(this);
        copy.instruments = instruments.withRows(newInstruments);
        return copy;
    }

    /** Replaces the accounts that exist and appends the others, whose ids must continue the existing ones. */
    public ReferenceData withAccounts(List<Account> changedAccounts) {
        ReferenceData copy = new ReferenceData(this);
        copy.accounts = accounts.withRows(changedAccounts);
        copy.firms = firms.withAccounts(copy.getAccounts(), changedAccounts);
        return copy;
    }

    public ReferenceData withDealerPermissions(int dealerFirmId, DealerPermissions permissions) {
        SortedMap<Integer, DealerPermissions> newPermissions = new TreeMap<>(permissionsByDealerFirmId);
        newPermissions.put(dealerFirmId, permissions);
        ReferenceData copy = new ReferenceData(this);
        copy.permissionsByDealerFirmId = Collections.unmodifiableSortedMap(newPermissions);
        return copy;
    }

    /** Keeps the account's setting if that is newer. */
    public ReferenceData withQuoteProtection(int accountId, QuoteProtectionSetting setting) {
        SortedMap<Integer, QuoteProtectionSetting> newSettings = new TreeMap<>(quoteProtectionsByAccountId);
        newSettings.merge(accountId, setting, QuoteProtectionSetting::selectNewer);
        ReferenceData copy = new ReferenceData(this);
        copy.quoteProtectionsByAccountId = Collections.unmodifiableSortedMap(newSettings);
        return copy;
    }

    public ReferenceData withVenueHalted(boolean halted) {
        ReferenceData copy = new ReferenceData(this);
        copy.venueHalted = halted;
        return copy;
    }

    public ReferenceData withPreOpen(boolean active) {
        ReferenceData copy = new ReferenceData(this);
        copy.preOpen = active;
        return copy;
    }

    public ReferenceData withScheduleState(@Nullable ScheduleState state) {
        ReferenceData copy = new ReferenceData(this);
        copy.scheduleState = state;
        return copy;
    }

    public ReferenceData withCloseCounts(int newCloseCount, int newPostingCloseCount) {
        ReferenceData copy = new ReferenceData(this);
        copy.closeCount = newCloseCount;
        copy.postingCloseCount = newPostingCloseCount;
        return copy;
    }

    public ReferenceData withInstrumentHalted(int instrumentId, boolean halted) {
        ReferenceData copy = new ReferenceData(this);
        copy.haltedInstruments = copyWithBit(haltedInstruments, instrumentId, halted);
        return copy;
    }

    public ReferenceData withInstrumentDelisted(int instrumentId) {
        ReferenceData copy = new ReferenceData(this);
        copy.delistedInstruments = copyWithBit(delistedInstruments, instrumentId, true);
        return copy;
    }

    /** Equal rules share one object, so that a gateway's checks stay in the CPU cache. */
    public ReferenceData withInstrumentRules(Map<Integer, InstrumentRules> rulesByInstrumentId) {
        Map<InstrumentRules, InstrumentRules> distinctRules = new HashMap<>();
        Map<Integer, InstrumentRules> sharedRules = new HashMap<>(rulesByInstrumentId);
        sharedRules.replaceAll((_, rules) -> distinctRules.computeIfAbsent(rules, _ -> rules));
        ReferenceData copy = new ReferenceData(this);
        copy.instrumentRules = instrumentRules.withElements(sharedRules);
        return copy;
    }

    public ReferenceData withRiskRules(Map<Integer, RiskRules> rulesByInstrumentId) {
        ReferenceData copy = new ReferenceData(this);
        copy.riskRules = riskRules.withRules(rulesByInstrumentId);
        return copy;
    }

    /** Records the price types that instruments had until {@code endNanos}. */
    public ReferenceData withEndedPriceTypes(Map<Integer, PriceType> typesByInstrumentId, long endNanos) {
        if (typesByInstrumentId.isEmpty()) {
            return this;
        }
        ReferenceData copy = new ReferenceData(this);
        copy.priceTypeHistory = priceTypeHistory.withEndedTypes(typesByInstrumentId, endNanos);
        return copy;
    }

    /** Sets each firm's daily value limit, or removes it for 0. */
    public ReferenceData withMaxDailyValues(Map<Integer, Long> maxValuesByFirmId) {
        SortedMap<Integer, DailyLimit> newLimits = new TreeMap<>(dailyLimitsByFirmId);
        maxValuesByFirmId.forEach((firmId, maxValue) ->
                newLimits.put(firmId, getDailyLimit(firmId).withMaxValue(maxValue)));
        ReferenceData copy = new ReferenceData(this);
        copy.dailyLimitsByFirmId = Collections.unmodifiableSortedMap(newLimits);
        return copy;
    }

    public ReferenceData withAccountDisabled(int accountId, boolean disabled) {
        ReferenceData copy = new ReferenceData(this);
        copy.disabledAccounts = copyWithBit(disabledAccounts, accountId, disabled);
        return copy;
    }

    public ReferenceData withDisableVersion(int accountId, long disableVersion) {
        ReferenceData copy = new ReferenceData(this);
        copy.disableVersionsByAccountId = new TreeMap<>(disableVersionsByAccountId);
        copy.disableVersionsByAccountId.put(accountId, disableVersion);
        return copy;
    }

    public ReferenceData withWatermark(OperatorWatermark watermark) {
        ReferenceData copy = new ReferenceData(this);
        copy.lastWatermark = new WatermarkNode(watermark, lastWatermark);
        return copy;
    }

    public ReferenceData withRestrictionChange(int site, int sequence) {
        ReferenceData copy = new ReferenceData(this);
        copy.restrictionVersion = restrictionVersion.withChange(site, sequence);
        return copy;
    }

    /** Sets {@code key}, or removes it if {@code value} is empty. */
    public ReferenceData withSetting(String key, String value) {
        SortedMap<String, String> newSettings = new TreeMap<>(settings);
        newSettings.compute(key, (_, _) -> value.isEmpty() ? null : value);
        ReferenceData copy = new ReferenceData(this);
        copy.settings = Collections.unmodifiableSortedMap(newSettings);
        return copy;
    }

    public ReferenceData withSiteState(int site, SiteState state) {
        List<SiteState> newSites = new ArrayList<>(sites);
        newSites.set(site, state);
        ReferenceData copy = new ReferenceData(this);
        copy.sites = newSites;
        return copy;
    }

    public ReferenceData withOwnInstallationRetired() {
        ReferenceData copy = new ReferenceData(this);
        copy.ownInstallationRetired = true;
        return copy;
    }

    public ReferenceData withVersion(long newVersion) {
        ReferenceData copy = new ReferenceData(this);
        copy.version = newVersion;
        return copy;
    }

    private static BitSet copyWithBit(BitSet bits, int index, boolean value) {
        BitSet copy = (BitSet) bits.clone();
        copy.set(index, value);
        return copy;
    }
}
