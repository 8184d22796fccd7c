package dev.mulberry.node.control;

import dev.mulberry.engine.cancel.OperatorWithdrawals;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.node.control.ReferenceState.Restriction;
import dev.mulberry.node.control.codec.AddRestrictionEncoder;
import dev.mulberry.node.control.codec.CloseVenueEncoder;
import dev.mulberry.node.control.codec.CompleteCommandEncoder;
import dev.mulberry.node.control.codec.CompleteInstallationEncoder;
import dev.mulberry.node.control.codec.DefineAccountsEncoder;
import dev.mulberry.node.control.codec.DefineInstrumentRulesEncoder;
import dev.mulberry.node.control.codec.DefineInstrumentsEncoder;
import dev.mulberry.node.control.codec.FoundSiteEncoder;
import dev.mulberry.node.control.codec.PublishDefinitionsEncoder;
import dev.mulberry.node.control.codec.PutSettingEncoder;
import dev.mulberry.node.control.codec.RemoveRestrictionEncoder;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.control.codec.SetSiteStateEncoder;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.Firm;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeStateSetting;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Protocol;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Collects the changes of one command. An edit that would have no effect adds nothing, so commands are idempotent. */
public final class ChangeSet {
    /** Keeps a change within the 128 KiB of a Raft entry at the longest symbols and names. */
    private static final int INSTRUMENTS_PER_CHANGE = 5000;

    private static final int ACCOUNTS_PER_CHANGE = 500;

    private final ReferenceState state;
    private final RandomGenerator random;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final List<Change> changes = new ArrayList<>();
    private Attribution attribution = Attribution.NONE;

    ChangeSet(ReferenceState state, RandomGenerator random) {
        this.state = state;
        this.random = random;
    }

    /** Returns the data that the changes will follow. It does not include them. */
    public ReferenceData getData() {
        return state.getData();
    }

    /** Sets {@code key}, or removes it if {@code value} is empty. Each key must have only one writing site. */
    public void putSetting(String key, String value) {
        if (!getData().getSettings().getOrDefault(key, "").equals(value)) {
            endChange(beginChange(new PutSettingEncoder()).key(key).value(value));
        }
    }

    List<Change> getChanges() {
        return changes;
    }

    /** Records the operator in the changes that follow. */
    void setAuthor(int operatorId, long wallNanos, int site) {
        attribution = new Attribution(state.getLog().getHead().count(), operatorId, wallNanos, site);
    }

    long getAuthorWallNanos() {
        return attribution.wallNanos();
    }

    void foundSite(int site) {
        endChange(beginChange(new FoundSiteEncoder()).site((short) site));
    }

    /** The nodes of a replacement are new ones, whatever their names. */
    void clearNodeStates(int site) {
        getData().getSettings().keySet().stream()
                .filter(key -> key.startsWith(NodeStateSetting.KEY_PREFIX + NodeId.formatSiteName(site)))
                .forEach(key -> putSetting(key, ""));
    }

    void completeInstallation() {
        endChange(beginChange(new CompleteInstallationEncoder()).installationId(state.getOwnInstallationId()));
    }

    void completeCommand(long commandId) {
        endChange(beginChange(new CompleteCommandEncoder(), commandId));
    }

    void defineInstruments(List<Instrument> instruments) {
        for (List<Instrument> batch : instruments.stream()
                .gather(Gatherers.windowFixed(INSTRUMENTS_PER_CHANGE))
                .toList()) {
            DefineInstrumentsEncoder encoder = beginChange(new DefineInstrumentsEncoder());
            DefineInstrumentsEncoder.InstrumentsEncoder rows = encoder.instrumentsCount(batch.size());
            batch.forEach(instrument -> rows.next()
                    .instrumentId(instrument.id())
                    .shard((short) instrument.shard())
                    .symbol(instrument.symbol()));
            endChange(encoder);
        }
    }

    void defineInstrumentRules(Map<Integer, InstrumentRules> rulesByInstrumentId) {
        for (List<Map.Entry<Integer, InstrumentRules>> batch : rulesByInstrumentId.entrySet().stream()
                .gather(Gatherers.windowFixed(INSTRUMENTS_PER_CHANGE))
                .toList()) {
            DefineInstrumentRulesEncoder encoder = beginChange(new DefineInstrumentRulesEncoder());
            DefineInstrumentRulesEncoder.InstrumentsEncoder rows = encoder.instrumentsCount(batch.size());
            batch.forEach(entry -> rows.next()
                    .instrumentId(entry.getKey())
                    .lotSize(entry.getValue().lotSize())
                    .tickSize(entry.getValue().tickSize())
                    .minQuantity(entry.getValue().minQuantity())
                    .minFillQuantity(entry.getValue().minFillQuantity()));
            endChange(encoder);
        }
    }

    void defineAccounts(List<Account> accounts) {
        Stream<Account> changed =
                accounts.stream().filter(account -> !account.equals(getData().findAccount(account.id())));
        for (List<Account> batch :
                changed.gather(Gatherers.windowFixed(ACCOUNTS_PER_CHANGE)).toList()) {
            DefineAccountsEncoder encoder = beginChange(new DefineAccountsEncoder());
            DefineAccountsEncoder.AccountsEncoder rows = encoder.accountsCount(batch.size());
            for (Account account : batch) {
                rows.next()
                        .accountId(account.id())
                        .role(account.role().value())
                        .maxQuantity(account.maxQuantity())
                        .maxRequestsPerSecond(account.maxRequestsPerSecond())
                        .suspendAfterMillis(account.suspendAfterMillis())
                        .firmId(account.firm().id())
                        .name(account.name())
                        .secretSha256(account.secretHash().sha256());
            }
            List<Firm> firms = batch.stream()
                    .map(Account::firm)
                    .filter(firm -> !firm.isNone())
                    .distinct()
                    .toList();
            DefineAccountsEncoder.FirmsEncoder firmRows = encoder.firmsCount(firms.size());
            firms.forEach(firm -> firmRows.next().firmId(firm.id()).name(firm.name()));
            endChange(encoder);
        }
    }

    void publishDefinitions() {
        endChange(beginChange(new PublishDefinitionsEncoder()).lastChangeId(state.getLastUnpublishedChangeId()));
    }

    /** Always adds a change: a concurrent resume elsewhere removes an existing restriction, but not this one. */
    void addRestriction(Restriction restriction) {
        endChange(beginRestriction(restriction).idText(""));
    }

    /**
     * Returns the id of the disable, or nothing if {@code siteRulesVersion} numbers it instead.
     *
     * @param requestedId the operator's id, or empty for a random one
     */
    Optional<String> disableAccount(int accountId, String requestedId, int siteRulesVersion) {
        Optional<String> id = chooseId(requestedId, siteRulesVersion);
        AddRestrictionEncoder disable = beginRestriction(new Restriction(RestrictionKind.ACCOUNT_DISABLE, accountId));
        if (id.isPresent()) {
            disable.withdrawalId(computeUnendedId(accountId, /* cancelPostings= */ true, id.get()));
        } else {
            disable.disableNumber(state.getDisables()
                            .chooseNumber(accountId, getData().isDisabled(accountId)))
                    .seenDisableCount(state.getDisables().countDisables(accountId));
        }
        endChange(disable.idText(id.orElse("")));
        return id;
    }

    /** Like {@link #disableAccount}, for a close. */
    Optional<String> closeVenue(boolean cancelPostings, String requestedId, int siteRulesVersion) {
        Optional<String> id = chooseId(requestedId, siteRulesVersion);
        long withdrawalId = id.map(text -> computeUnendedId(Withdrawals.ALL_ACCOUNTS, cancelPostings, text))
                .orElse(WithdrawalIds.NONE);
        endChange(beginRestriction(new Restriction(RestrictionKind.VENUE_HALT, Protocol.ALL_INSTRUMENTS))
                .withdrawalId(withdrawalId)
                .idText(""));
        endChange(beginChange(new CloseVenueEncoder())
                .cancelPostings((short) (cancelPostings ? 1 : 0))
                .closeNumber(id.isPresent() ? 0 : state.getCloses().chooseNumber())
                .seenCloseCount(state.getCloses().getNumberedCloseCount())
                .withdrawalId(withdrawalId)
                .idText(id.orElse("")));
        return id;
    }

    void removeRestriction(Restriction restriction) {
        state.getChangeIds(restriction)
                .forEach(changeId ->
                        endChange(beginChange(new RemoveRestrictionEncoder()).addChangeId(changeId)));
    }

    public void setSiteState(int site, SiteState siteState) {
        if (siteState.equals(getData().getSiteState(site))) {
            return;
        }
        List<Long> installationIds = siteState.retired() ? state.getInstallationIds(site) : List.of();
        SetSiteStateEncoder encoder = beginChange(new SetSiteStateEncoder())
                .site((short) site)
                .incarnation(siteState.incarnation())
                .retired((short) (siteState.retired() ? 1 : 0));
        SetSiteStateEncoder.RetiredInstallationsEncoder rows =
                encoder.retiredInstallationsCount(installationIds.size());
        installationIds.forEach(installationId -> rows.next().installationId(installationId));
        endChange(encoder);
    }

    private Optional<String> chooseId(String requestedId, int siteRulesVersion) {
        String id = requestedId.isEmpty() ? HexFormat.of().toHexDigits(random.nextLong()) : requestedId;
        WithdrawalIds.requireValidId(id);
        return siteRulesVersion >= OperatorWithdrawals.FIRST_RULES_VERSION ? Optional.of(id) : Optional.empty();
    }

    /** A change with an id that has ended would stop trading, and spare what was accepted since its first copy. */
    private long computeUnendedId(int accountId, boolean cancelPostings, String id) {
        long withdrawalId = WithdrawalIds.computeId(accountId, cancelPostings, id);
        if (state.getWithdrawalIds().hasEnded(withdrawalId)) {
            throw new CommandException("the " + (accountId == Withdrawals.ALL_ACCOUNTS ? "close" : "disable")
                    + " with id " + id + " has already ended at this site. Nothing changed; a new one needs a new id");
        }
        return withdrawalId;
    }

    private AddRestrictionEncoder beginRestriction(Restriction restriction) {
        return beginChange(new AddRestrictionEncoder())
                .kind(restriction.kind())
                .subjectId(restriction.subjectId())
                .disableNumber(0)
                .seenDisableCount(0)
                .withdrawalId(WithdrawalIds.NONE);
    }

    <T extends MessageEncoderFlyweight> T beginChange(T encoder) {
        return beginChange(encoder, random.nextLong());
    }

    private <T extends MessageEncoderFlyweight> T beginChange(T encoder, long changeId) {
        buffer.putLong(0, changeId, ByteOrder.LITTLE_ENDIAN);
        return ControlSender.beginMessage(encoder, buffer, Change.MESSAGE_OFFSET);
    }

    void endChange(MessageEncoderFlyweight encoder) {
        byte[] bytes = Arrays.copyOf(
                buffer.byteArray(), encoder.offset() + encoder.encodedLength() + Attribution.ENCODED_BYTES);
        attribution = attribution.withNextSequence();
        attribution.encodeTrailer(bytes);
        changes.add(new Change(bytes));
    }
}
