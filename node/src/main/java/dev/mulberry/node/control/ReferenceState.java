package dev.mulberry.node.control;

import dev.mulberry.engine.cancel.OperatorWithdrawals;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.node.control.codec.AddRestrictionDecoder;
import dev.mulberry.node.control.codec.CloseVenueDecoder;
import dev.mulberry.node.control.codec.CompleteCommandDecoder;
import dev.mulberry.node.control.codec.CompleteInstallationDecoder;
import dev.mulberry.node.control.codec.DefineAccountsDecoder;
import dev.mulberry.node.control.codec.DefineDailyLimitsDecoder;
import dev.mulberry.node.control.codec.DefineInstrumentRulesDecoder;
import dev.mulberry.node.control.codec.DefineInstrumentsDecoder;
import dev.mulberry.node.control.codec.DefineReferencePricesDecoder;
import dev.mulberry.node.control.codec.DefineRiskRulesDecoder;
import dev.mulberry.node.control.codec.EditCounterpartiesDecoder;
import dev.mulberry.node.control.codec.EnterPhaseDecoder;
import dev.mulberry.node.control.codec.FoundSiteDecoder;
import dev.mulberry.node.control.codec.LoadScheduleDecoder;
import dev.mulberry.node.control.codec.PublishDefinitionsDecoder;
import dev.mulberry.node.control.codec.PutSettingDecoder;
import dev.mulberry.node.control.codec.RemoveRestrictionDecoder;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.control.codec.SetQuoteProtectionDecoder;
import dev.mulberry.node.control.codec.SetSiteStateDecoder;
import dev.mulberry.node.control.legacy.CloseNumbers;
import dev.mulberry.node.control.legacy.DisableNumbers;
import dev.mulberry.node.control.legacy.RestrictionNumbers;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.OperatorWatermark;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * Derives {@link ReferenceData} from changes. Any causal order of the same changes gives the same data:
 *
 * <ul>
 *   <li>Definitions and settings have one writer at a time, so they are never concurrent.
 *   <li>A resume, enable or unblock removes only the restrictions that its author had seen, so a concurrent one wins.
 *   <li>A close or disable has an id, so one that was given on both sides of a partition counts once. Before rules
 *       version 6 it has a number, and which of the ended ones are due depends on the order:
 *       {@link RestrictionNumbers}.
 *   <li>The latest transition of the current schedule gives its phase.
 *   <li>A site's state only advances.
 * </ul>
 *
 * <p>A definition takes effect only after a second site holds it. Otherwise an id could reach the shards, be lost with
 * the writing site, and then be assigned to another name.
 */
final class ReferenceState {
    /** A halt of the venue or an instrument, a delisting, or a disabled account. */
    record Restriction(RestrictionKind kind, int subjectId) {}

    private record Definition(long changeId, UnaryOperator<ReferenceData> edit) {}

    private final ChangeLog log = new ChangeLog();
    private final Deque<Definition> unpublishedDefinitions = new ArrayDeque<>();
    private final Map<Long, Restriction> restrictionsByChangeId = new LinkedHashMap<>();
    private final Map<Long, Integer> sitesByInstallationId = new LinkedHashMap<>();
    private final LongHashSet retiredInstallationIds = new LongHashSet();
    private final CloseNumbers closes = new CloseNumbers();
    private final DisableNumbers disables = new DisableNumbers();
    private final WithdrawalIds withdrawalIds = new WithdrawalIds();
    private final CounterpartyBlocks counterpartyBlocks = new CounterpartyBlocks();

    private ReferenceData data;
    private boolean installationComplete;
    private boolean blocked;
    private boolean hasTradingDayChange;

    ReferenceState(ReferenceData initialData) {
        this.data = initialData;
    }

    ChangeLog getLog() {
        return log;
    }

    ReferenceData getData() {
        return data;
    }

    CloseNumbers getCloses() {
        return closes;
    }

    DisableNumbers getDisables() {
        return disables;
    }

    CounterpartyBlocks getCounterpartyBlocks() {
        return counterpartyBlocks;
    }

    WithdrawalIds getWithdrawalIds() {
        return withdrawalIds;
    }

    /** Returns the id of the site's first change, which tells a retired site that returns from its replacement. */
    long getOwnInstallationId() {
        return log.getChanges().getFirst().getId();
    }

    /** Returns false while a new site may still lack accounts, rotations or halts that the venue already had. */
    boolean isInstallationComplete() {
        return installationComplete;
    }

    /** Returns whether the site's log holds a change of a newer release. Nothing after it can be applied. */
    boolean isBlocked() {
        return blocked;
    }

    /** Returns the rules version that the applied changes prove every active site to apply, or 0. */
    int getMinRulesVersion() {
        return withdrawalIds.isEmpty()
                        && !data.getFirms().hasFirms()
                        && data.getQuoteProtections().isEmpty()
                        && !hasTradingDayChange
                ? 0
                : OperatorWithdrawals.FIRST_RULES_VERSION;
    }

    /**
     * A new installation may have imported a site's retire order and not yet the join that follows it, from that site's
     * replacement. Until it is complete, it therefore goes by the installation alone.
     */
    boolean isActive(int site, long installationId) {
        return !(installationComplete && data.getSiteState(site).retired())
                && !retiredInstallationIds.contains(installationId);
    }

    int countSiteTransitions() {
        return IntStream.range(0, data.getSiteCount())
                .map(site -> data.getSiteState(site).countTransitions())
                .sum();
    }

    boolean hasUnpublishedDefinitions() {
        return !unpublishedDefinitions.isEmpty();
    }

    long getLastUnpublishedChangeId() {
        return unpublishedDefinitions.getLast().changeId();
    }

    List<Long> getChangeIds(Restriction restriction) {
        return findKeys(restrictionsByChangeId, restriction);
    }

    List<Long> getInstallationIds(int site) {
        return findKeys(sitesByInstallationId, site);
    }

    /**
     * Applies {@code change} unless it has been applied before. A retired installation applies nothing after its retire
     * order: later orders concern its replacement, and the next writer may reassign the ids that only it had assigned.
     */
    void applyChange(Change change) {
        blocked |= !change.isSupported();
        if (blocked || !log.appendChange(change) || data.isOwnInstallationRetired()) {
            return;
        }
        ControlMessage message = change.getMessage();
        switch (message.getTemplateId()) {
            case FoundSiteDecoder.TEMPLATE_ID ->
                sitesByInstallationId.put(change.getId(), (int)
                        message.decode(new FoundSiteDecoder()).site());
            case DefineInstrumentsDecoder.TEMPLATE_ID ->
                unpublishedDefinitions.add(
                        new Definition(change.getId(), current -> current.withInstruments(decodeInstruments(message))));
            case DefineInstrumentRulesDecoder.TEMPLATE_ID ->
                unpublishedDefinitions.add(
                        new Definition(change.getId(), current -> current.withInstrumentRules(decodeRules(message))));
            case DefineAccountsDecoder.TEMPLATE_ID ->
                unpublishedDefinitions.add(new Definition(change.getId(), current -> defineAccounts(change, current)));
            case DefineRiskRulesDecoder.TEMPLATE_ID,
                    DefineReferencePricesDecoder.TEMPLATE_ID,
                    DefineDailyLimitsDecoder.TEMPLATE_ID ->
                unpublishedDefinitions.add(
                        new Definition(change.getId(), current -> RiskChanges.applyDefinition(message, current)));
            case PublishDefinitionsDecoder.TEMPLATE_ID ->
                publishDefinitions(
                        message.decode(new PublishDefinitionsDecoder()).lastChangeId());
            case AddRestrictionDecoder.TEMPLATE_ID ->
                addRestriction(change, message.decode(new AddRestrictionDecoder()));
            case RemoveRestrictionDecoder.TEMPLATE_ID ->
                removeRestriction(
                        change, message.decode(new RemoveRestrictionDecoder()).addChangeId());
            case CloseVenueDecoder.TEMPLATE_ID -> closeVenue(change, message.decode(new CloseVenueDecoder()));
            case LoadScheduleDecoder.TEMPLATE_ID, EnterPhaseDecoder.TEMPLATE_ID -> applyScheduleStep(change);
            case EditCounterpartiesDecoder.TEMPLATE_ID -> editCounterparties(change);
            case SetQuoteProtectionDecoder.TEMPLATE_ID -> {
                data = QuoteProtectionCommands.applyChange(change, data);
                advanceRestrictionVersion(change);
            }
            case PutSettingDecoder.TEMPLATE_ID -> {
                PutSettingDecoder setting = message.decode(new PutSettingDecoder());
                data = data.withSetting(setting.key(), setting.value());
            }
            case CompleteInstallationDecoder.TEMPLATE_ID ->
                installationComplete |=
                        message.decode(new CompleteInstallationDecoder()).installationId() == getOwnInstallationId();
            case CompleteCommandDecoder.TEMPLATE_ID ->
                closes.onCommandCompleted(change.getAttribution().site());
            case SetSiteStateDecoder.TEMPLATE_ID -> advanceSiteState(message.decode(new SetSiteStateDecoder()));
            default ->
                throw new IllegalStateException(
                        "control change " + change.getId() + " has unknown templateId " + message.getTemplateId());
        }
        data = data.withVersion(log.getHead().count());
    }

    private void addRestriction(Change change, AddRestrictionDecoder added) {
        Restriction restriction = new Restriction(added.kind(), added.subjectId());
        restrictionsByChangeId.put(change.getId(), restriction);
        withdrawalIds.onRestrictionAdded(change.getId(), added.withdrawalId());
        setRestricted(restriction, true);
        hasTradingDayChange |= restriction.kind() == RestrictionKind.PRE_OPEN;
        if (restriction.kind() == RestrictionKind.VENUE_HALT) {
            closes.onVenueHalted(change.getAttribution().site(), change.getId());
        } else if (restriction.kind() == RestrictionKind.ACCOUNT_DISABLE) {
            int accountId = restriction.subjectId();
            addWatermark(change, accountId, /* cancelPostings= */ true, added.withdrawalId());
            if (added.withdrawalId() == WithdrawalIds.NONE) {
                disables.onDisabled(
                        accountId,
                        added.disableNumber(),
                        log.getHead().count(),
                        change.getAttribution().wallNanos(),
                        added.seenDisableCount());
                data = data.withDisableVersion(accountId, disables.getDueVersion(accountId));
            }
        }
        advanceRestrictionVersion(change);
    }

    private void removeRestriction(Change change, long addChangeId) {
        withdrawalIds.onRestrictionRemoved(addChangeId);
        closes.onRestrictionRemoved(change.getAttribution().site(), addChangeId, getEndWallNanos(change));
        data = data.withCloseCounts(closes.getCloseCount(), closes.getPostingCloseCount());
        advanceRestrictionVersion(change);
        Restriction removed = restrictionsByChangeId.remove(addChangeId);
        if (removed != null) {
            setRestricted(removed, restrictionsByChangeId.containsValue(removed));
            int subjectId = removed.subjectId();
            if (removed.kind() == RestrictionKind.ACCOUNT_DISABLE && !data.isDisabled(subjectId)) {
                disables.onEnabled(subjectId, getEndWallNanos(change));
                data = data.withDisableVersion(subjectId, disables.getDueVersion(subjectId));
            }
        }
    }

    private void closeVenue(Change change, CloseVenueDecoder close) {
        boolean cancelPostings = close.cancelPostings() != 0;
        addWatermark(change, Withdrawals.ALL_ACCOUNTS, cancelPostings, close.withdrawalId());
        if (close.withdrawalId() == WithdrawalIds.NONE) {
            Attribution author = change.getAttribution();
            closes.onClose(
                    new CloseNumbers.Close(close.closeNumber(), cancelPostings, author.site(), author.wallNanos()),
                    log.getHead().count(),
                    close.seenCloseCount());
            data = data.withCloseCounts(closes.getCloseCount(), closes.getPostingCloseCount());
        }
        advanceRestrictionVersion(change);
    }

    /**
     * An open holds back no import: that would delay confirmations at the day's peak, and nothing depends on its order.
     */
    private void applyScheduleStep(Change change) {
        ScheduleChanges.Step step = ScheduleChanges.decodeStep(change);
        hasTradingDayChange = true;
        data = data.withScheduleState(step.applyTo(data.getScheduleState()));
        if (step.closes()) {
            addWatermark(change, Withdrawals.ALL_ACCOUNTS, step.cancelPostings(), step.computeWithdrawalId());
        }
        if (step.closes() || step.isLoad()) {
            advanceRestrictionVersion(change);
        }
    }

    /** An event of an account with a firm is imported only after that firm is known. */
    private static ReferenceData defineAccounts(Change change, ReferenceData current) {
        ReferenceData defined = current.withAccounts(decodeAccounts(change.getMessage()));
        Attribution author = change.getAttribution();
        return defined.getFirms().hasFirms()
                ? defined.withRestrictionChange(author.site(), author.sequence())
                : defined;
    }

    private void editCounterparties(Change change) {
        CounterpartyEdit edit = CounterpartyEdit.decodeEdit(change);
        data = data.withDealerPermissions(
                edit.dealerFirmId(),
                counterpartyBlocks.applyEdit(change.getId(), edit, data.getDealerPermissions(edit.dealerFirmId())));
        advanceRestrictionVersion(change);
    }

    private void advanceRestrictionVersion(Change change) {
        Attribution attribution = change.getAttribution();
        data = data.withRestrictionChange(attribution.site(), attribution.sequence());
    }

    /** A restriction whose end a new site imports was never in force at that site. */
    private long getEndWallNanos(Change removal) {
        return installationComplete ? removal.getAttribution().wallNanos() : RestrictionNumbers.NOT_ENDED;
    }

    private void addWatermark(Change change, int accountId, boolean cancelPostings, long withdrawalId) {
        if (withdrawalId != WithdrawalIds.NONE && !withdrawalIds.addId(withdrawalId)) {
            return;
        }
        Attribution attribution = change.getAttribution();
        data = data.withWatermark(new OperatorWatermark(
                log.getHead().count(),
                accountId,
                cancelPostings,
                withdrawalId,
                attribution.wallNanos(),
                attribution.site(),
                attribution.sequence()));
    }

    private void publishDefinitions(long lastChangeId) {
        while (unpublishedDefinitions.stream().anyMatch(definition -> definition.changeId() == lastChangeId)) {
            data = unpublishedDefinitions.remove().edit().apply(data);
        }
    }

    private void setRestricted(Restriction restriction, boolean restricted) {
        data = switch (restriction.kind()) {
            case VENUE_HALT -> data.withVenueHalted(restricted);
            case PRE_OPEN -> data.withPreOpen(restricted);
            case INSTRUMENT_HALT -> data.withInstrumentHalted(restriction.subjectId(), restricted);
            case INSTRUMENT_DELISTING -> data.withInstrumentDelisted(restriction.subjectId());
            case ACCOUNT_DISABLE -> data.withAccountDisabled(restriction.subjectId(), restricted);
            default -> throw new IllegalStateException("unknown restriction " + restriction);
        };
    }

    private void advanceSiteState(SetSiteStateDecoder order) {
        int site = order.site();
        SiteState state = new SiteState(order.incarnation(), order.retired() != 0);
        if (state.countTransitions() > data.getSiteState(site).countTransitions()) {
            data = data.withSiteState(site, state);
        }
        order.retiredInstallations().forEach(row -> retiredInstallationIds.add(row.installationId()));
        if (retiredInstallationIds.contains(getOwnInstallationId())) {
            data = data.withOwnInstallationRetired();
        }
    }

    static List<Instrument> decodeInstruments(ControlMessage message) {
        List<Instrument> instruments = new ArrayList<>();
        for (DefineInstrumentsDecoder.InstrumentsDecoder row :
                message.decode(new DefineInstrumentsDecoder()).instruments()) {
            instruments.add(new Instrument(row.instrumentId(), row.symbol(), row.shard()));
        }
        return instruments;
    }

    static Map<Integer, InstrumentRules> decodeRules(ControlMessage message) {
        Map<Integer, InstrumentRules> rulesByInstrumentId = new LinkedHashMap<>();
        // A change of an earlier release has no minFillQuantity, and its decoder returns a negative value.
        message.decode(new DefineInstrumentRulesDecoder())
                .instruments()
                .forEach(row -> rulesByInstrumentId.put(
                        row.instrumentId(),
                        new InstrumentRules(
                                row.tickSize(), row.lotSize(), row.minQuantity(), Math.max(0, row.minFillQuantity()))));
        return rulesByInstrumentId;
    }

    static List<Account> decodeAccounts(ControlMessage message) {
        List<Account> accounts = new ArrayList<>();
        DefineAccountsDecoder definition = message.decode(new DefineAccountsDecoder());
        definition.accounts().forEach(DefineAccountsDecoder.AccountsDecoder::sbeSkip);
        Map<Integer, Firm> firmsById = new HashMap<>();
        definition.firms().forEach(row -> firmsById.put(row.firmId(), new Firm(row.firmId(), row.name())));
        for (DefineAccountsDecoder.AccountsDecoder row : definition.sbeRewind().accounts()) {
            // A change of an earlier release lacks the field, and its decoder returns a negative value.
            int suspendAfterMillis = Math.max(Account.UNLIMITED, row.suspendAfterMillis());
            accounts.add(new Account(
                    row.accountId(),
                    row.name(),
                    AccountRole.get(row.role()),
                    new SecretHash(row.secretSha256()),
                    row.maxQuantity(),
                    row.maxRequestsPerSecond(),
                    suspendAfterMillis,
                    firmsById.getOrDefault(row.firmId(), Firm.NONE)));
        }
        return accounts;
    }

    private static <V> List<Long> findKeys(Map<Long, V> map, V value) {
        return map.entrySet().stream()
                .filter(entry -> entry.getValue().equals(value))
                .map(Map.Entry::getKey)
                .toList();
    }
}
