package dev.mulberry.node.control;

import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.node.control.codec.AddRestrictionDecoder;
import dev.mulberry.node.control.codec.CloseVenueDecoder;
import dev.mulberry.node.control.codec.CompleteCommandDecoder;
import dev.mulberry.node.control.codec.CompleteInstallationDecoder;
import dev.mulberry.node.control.codec.DefineAccountsDecoder;
import dev.mulberry.node.control.codec.DefineInstrumentRulesDecoder;
import dev.mulberry.node.control.codec.DefineInstrumentsDecoder;
import dev.mulberry.node.control.codec.FoundSiteDecoder;
import dev.mulberry.node.control.codec.PublishDefinitionsDecoder;
import dev.mulberry.node.control.codec.PutSettingDecoder;
import dev.mulberry.node.control.codec.RemoveRestrictionDecoder;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.control.codec.SetSiteStateDecoder;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.OperatorCutoff;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * Derives {@link ReferenceData} from changes. Any causal order of the same changes gives the same data:
 *
 * <ul>
 *   <li>Definitions and settings have one writer at a time, so they are never concurrent.
 *   <li>A resume or enable removes only the restrictions that its author had seen, so a concurrent halt or disable wins.
 *   <li>Closes, and each account's disables, are numbered, so one that was given on both sides of a partition counts once.
 *       Only which of the ended ones are due depends on the order; see {@link RestrictionNumbers}.
 *   <li>A site's state only advances.
 * </ul>
 *
 * <p>A definition takes effect only after a second site holds it. Otherwise an id could reach the shards, be lost with the
 * writing site, and then be assigned to another name.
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
    private final Map<Integer, RestrictionNumbers> disableNumbersByAccountId = new LinkedHashMap<>();

    private ReferenceData data;
    private boolean installationComplete;
    private boolean blocked;
    private int minRulesVersion;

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

    /** Returns the number of a disable that is ordered now. It repeats the last one if the account is still disabled. */
    int chooseDisableNumber(int accountId) {
        return getDisableNumbers(accountId).getHighestNumber() + (data.isDisabled(accountId) ? 0 : 1);
    }

    int countDisables(int accountId) {
        return getDisableNumbers(accountId).getAddedCount();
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

    /** Returns the rules version that a retire order proves both survivors to apply. It is 0 while the order can become void. */
    int getMinRulesVersion(int localSite) {
        boolean isProvisional = minRulesVersion > 0
                && IntStream.range(0, data.getSiteCount())
                        .anyMatch(target -> ProvisionalRetirements.isProvisional(data, localSite, target));
        return isProvisional ? 0 : minRulesVersion;
    }

    boolean isActive(int site, long installationId) {
        return !data.getSiteState(site).retired() && !retiredInstallationIds.contains(installationId);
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
                unpublishedDefinitions.add(
                        new Definition(change.getId(), current -> current.withAccounts(decodeAccounts(message))));
            case PublishDefinitionsDecoder.TEMPLATE_ID ->
                publishDefinitions(
                        message.decode(new PublishDefinitionsDecoder()).lastChangeId());
            case AddRestrictionDecoder.TEMPLATE_ID -> {
                AddRestrictionDecoder added = message.decode(new AddRestrictionDecoder());
                Restriction restriction = new Restriction(added.kind(), added.subjectId());
                restrictionsByChangeId.put(change.getId(), restriction);
                setRestricted(restriction, true);
                if (restriction.kind() == RestrictionKind.VENUE_HALT) {
                    closes.onVenueHalted(change.getAttribution().site(), change.getId());
                } else if (restriction.kind() == RestrictionKind.ACCOUNT_DISABLE) {
                    addCutoff(change, restriction.subjectId(), /* cancelPostings= */ true);
                    updateDisableNumbers(
                            restriction.subjectId(),
                            numbers -> numbers.onAdded(
                                    added.disableNumber(),
                                    log.getHead().count(),
                                    change.getAttribution().wallNanos(),
                                    added.seenDisableCount() < numbers.getAddedCount()));
                }
                advanceRestrictionVersion(change);
            }
            case RemoveRestrictionDecoder.TEMPLATE_ID -> {
                long addChangeId =
                        message.decode(new RemoveRestrictionDecoder()).addChangeId();
                closes.onRestrictionRemoved(change.getAttribution().site(), addChangeId, getEndWallNanos(change));
                data = data.withCloseCounts(closes.getCloseCount(), closes.getPostingCloseCount());
                advanceRestrictionVersion(change);
                Restriction removed = restrictionsByChangeId.remove(addChangeId);
                if (removed != null) {
                    setRestricted(removed, restrictionsByChangeId.containsValue(removed));
                    if (removed.kind() == RestrictionKind.ACCOUNT_DISABLE && !data.isDisabled(removed.subjectId())) {
                        updateDisableNumbers(removed.subjectId(), numbers -> numbers.onEnded(getEndWallNanos(change)));
                    }
                }
            }
            case CloseVenueDecoder.TEMPLATE_ID -> {
                CloseVenueDecoder close = message.decode(new CloseVenueDecoder());
                addCutoff(change, Withdrawals.ALL_ACCOUNTS, close.cancelPostings() != 0);

                closes.onClose(
                        new CloseNumbers.Close(
                                close.closeNumber(), close.cancelPostings() != 0, change.getAttribution()),
                        log.getHead().count(),
                        close.seenCloseCount());
                data = data.withCloseCounts(closes.getCloseCount(), closes.getPostingCloseCount());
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
            case SetSiteStateDecoder.TEMPLATE_ID ->
                advanceSiteState(
                        message.decode(new SetSiteStateDecoder()),
                        change.getAttribution().site());
            default ->
                throw new IllegalStateException(
                        "control change " + change.getId() + " has unknown templateId " + message.getTemplateId());
        }
        data = data.withVersion(log.getHead().count());
    }

    private void advanceRestrictionVersion(Change change) {
        Attribution attribution = change.getAttribution();
        data = data.withRestrictionChange(attribution.site(), attribution.sequence());
    }

    /** A restriction whose end a new site imports was never in force at that site. */
    private long getEndWallNanos(Change removal) {
        return installationComplete ? removal.getAttribution().wallNanos() : RestrictionNumbers.NOT_ENDED;
    }

    private void addCutoff(Change change, int accountId, boolean cancelPostings) {
        Attribution attribution = change.getAttribution();
        data = data.withCutoff(new OperatorCutoff(
                log.getHead().count(),
                accountId,
                cancelPostings,
                attribution.wallNanos(),
                attribution.site(),
                attribution.sequence()));
    }

    private void updateDisableNumbers(int accountId, Consumer<RestrictionNumbers> update) {
        RestrictionNumbers numbers = getDisableNumbers(accountId);
        update.accept(numbers);
        data = data.withDisableVersion(accountId, numbers.getDueVersion());
    }

    private RestrictionNumbers getDisableNumbers(int accountId) {
        return disableNumbersByAccountId.computeIfAbsent(accountId, _ -> new RestrictionNumbers());
    }

    private void publishDefinitions(long lastChangeId) {
        while (unpublishedDefinitions.stream().anyMatch(definition -> definition.changeId() == lastChangeId)) {
            data = unpublishedDefinitions.remove().edit().apply(data);
        }
    }

    private void setRestricted(Restriction restriction, boolean restricted) {
        data = switch (restriction.kind()) {
            case VENUE_HALT -> data.withVenueHalted(restricted);
            case INSTRUMENT_HALT -> data.withInstrumentHalted(restriction.subjectId(), restricted);
            case INSTRUMENT_DELISTING -> data.withInstrumentDelisted(restriction.subjectId());
            case ACCOUNT_DISABLE -> data.withAccountDisabled(restriction.subjectId(), restricted);
            default -> throw new IllegalStateException("unknown restriction " + restriction);
        };
    }

    private void advanceSiteState(SetSiteStateDecoder order, int orderingSite) {
        int site = order.site();
        SiteState state = new SiteState(order.incarnation(), order.retired() != 0);
        if (state.countTransitions() > data.getSiteState(site).countTransitions()) {
            data = data.withSiteState(site, state);
        }
        if (state.retired() && ProvisionalRetirements.isProvisional(data, orderingSite, site)) {
            minRulesVersion = ProvisionalRetirements.FIRST_RULES_VERSION;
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
        message.decode(new DefineInstrumentRulesDecoder())
                .instruments()
                .forEach(row -> rulesByInstrumentId.put(
                        row.instrumentId(), new InstrumentRules(row.tickSize(), row.lotSize(), row.minQuantity())));
        return rulesByInstrumentId;
    }

    static List<Account> decodeAccounts(ControlMessage message) {
        List<Account> accounts = new ArrayList<>();
        for (DefineAccountsDecoder.AccountsDecoder row :
                message.decode(new DefineAccountsDecoder()).accounts()) {
            accounts.add(new Account(
                    row.accountId(),
                    row.name(),
                    AccountRole.get(row.role()),
                    new SecretHash(row.secretSha256()),
                    row.maxQuantity(),
                    row.maxRequestsPerSecond()));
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
