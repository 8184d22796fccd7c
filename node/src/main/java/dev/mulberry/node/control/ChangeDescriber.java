package dev.mulberry.node.control;

import dev.mulberry.node.control.ReferenceState.Restriction;
import dev.mulberry.node.control.codec.AddRestrictionDecoder;
import dev.mulberry.node.control.codec.CloseVenueDecoder;
import dev.mulberry.node.control.codec.CompleteCommandDecoder;
import dev.mulberry.node.control.codec.DefineAccountsDecoder;
import dev.mulberry.node.control.codec.DefineDailyLimitsDecoder;
import dev.mulberry.node.control.codec.DefineInstrumentRulesDecoder;
import dev.mulberry.node.control.codec.DefineInstrumentsDecoder;
import dev.mulberry.node.control.codec.DefineReferencePricesDecoder;
import dev.mulberry.node.control.codec.DefineRiskRulesDecoder;
import dev.mulberry.node.control.codec.EditCounterpartiesDecoder;
import dev.mulberry.node.control.codec.EnterPhaseDecoder;
import dev.mulberry.node.control.codec.LoadScheduleDecoder;
import dev.mulberry.node.control.codec.PublishDefinitionsDecoder;
import dev.mulberry.node.control.codec.PutSettingDecoder;
import dev.mulberry.node.control.codec.RemoveRestrictionDecoder;
import dev.mulberry.node.control.codec.SetQuoteProtectionDecoder;
import dev.mulberry.node.control.codec.SetSiteStateDecoder;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.RiskRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the changes of a log, from its first, into rows that say who changed what from which value. Single-use. */
final class ChangeDescriber {
    private static final int FIRMS_PER_ROW = 10;

    private final Map<Integer, Account> accountsById = new HashMap<>();
    private final Map<Integer, InstrumentRules> rulesByInstrumentId = new HashMap<>();
    private final Map<Integer, RiskRules> riskRulesByInstrumentId = new HashMap<>();
    private final Map<Integer, Long> maxDailyValuesByFirmId = new HashMap<>();
    private final Map<String, String> settings = new HashMap<>();
    private final Map<Long, Restriction> restrictionsByChangeId = new HashMap<>();
    private final Deque<Change> unpublishedDefinitions = new ArrayDeque<>();
    private final List<ChangeRow> rows = new ArrayList<>();
    private ReferenceData names;

    ChangeDescriber(ReferenceData names) {
        this.names = names;
    }

    /** Has later rows take their names from {@code newNames}, a later version. */
    void setNames(ReferenceData newNames) {
        names = newNames;
    }

    /** Returns the rows that take effect with {@code change}. A definition does so when it is published. */
    List<ChangeRow> describeChange(Change change) {
        rows.clear();
        ControlMessage message = change.getMessage();
        switch (message.getTemplateId()) {
            case DefineInstrumentsDecoder.TEMPLATE_ID,
                    DefineInstrumentRulesDecoder.TEMPLATE_ID,
                    DefineRiskRulesDecoder.TEMPLATE_ID,
                    DefineReferencePricesDecoder.TEMPLATE_ID,
                    DefineDailyLimitsDecoder.TEMPLATE_ID,
                    DefineAccountsDecoder.TEMPLATE_ID -> unpublishedDefinitions.add(change);
            case PublishDefinitionsDecoder.TEMPLATE_ID -> {
                long lastChangeId =
                        message.decode(new PublishDefinitionsDecoder()).lastChangeId();
                while (unpublishedDefinitions.stream().anyMatch(definition -> definition.getId() == lastChangeId)) {
                    describeDefinition(unpublishedDefinitions.remove());
                }
            }
            case AddRestrictionDecoder.TEMPLATE_ID -> {
                AddRestrictionDecoder added = message.decode(new AddRestrictionDecoder());
                Restriction restriction = new Restriction(added.kind(), added.subjectId());
                restrictionsByChangeId.put(change.getId(), restriction);
                describeRestriction(change, restriction, /* added= */ true, formatId(added.idText()));
            }
            case RemoveRestrictionDecoder.TEMPLATE_ID -> {
                long addChangeId =
                        message.decode(new RemoveRestrictionDecoder()).addChangeId();
                Restriction removed = restrictionsByChangeId.get(addChangeId);
                if (removed != null) {
                    describeRestriction(change, removed, /* added= */ false, "");
                }
            }
            case PutSettingDecoder.TEMPLATE_ID -> describeSetting(change, message.decode(new PutSettingDecoder()));
            case SetSiteStateDecoder.TEMPLATE_ID -> {
                SetSiteStateDecoder order = message.decode(new SetSiteStateDecoder());
                addRow(
                        change,
                        order.retired() != 0 ? "retire site" : "join site",
                        NodeId.formatSiteName(order.site()),
                        "incarnation " + order.incarnation());
            }
            case CloseVenueDecoder.TEMPLATE_ID -> describeClose(change, message.decode(new CloseVenueDecoder()));
            case LoadScheduleDecoder.TEMPLATE_ID, EnterPhaseDecoder.TEMPLATE_ID -> {
                ScheduleChanges.Step step = ScheduleChanges.decodeStep(change);
                addRow(change, step.describeAction(), "schedule", step.describeDetail());
            }
            case EditCounterpartiesDecoder.TEMPLATE_ID -> describeCounterparties(change);
            case SetQuoteProtectionDecoder.TEMPLATE_ID -> {
                SetQuoteProtectionDecoder setting = message.decode(new SetQuoteProtectionDecoder());
                addRow(
                        change,
                        "set quote protection",
                        getAccountName(setting.accountId()),
                        QuoteProtectionCommands.describeSetting(setting.maxValue(), setting.intervalMillis()));
            }
            case CompleteCommandDecoder.TEMPLATE_ID -> {}
            default -> addRow(change, "change of kind " + message.getTemplateId(), "", "");
        }
        return List.copyOf(rows);
    }

    private void describeDefinition(Change change) {
        ControlMessage message = change.getMessage();
        switch (message.getTemplateId()) {
            case DefineInstrumentsDecoder.TEMPLATE_ID ->
                ReferenceState.decodeInstruments(message)
                        .forEach(instrument -> addRow(change, "create instrument", instrument.symbol(), ""));
            case DefineAccountsDecoder.TEMPLATE_ID ->
                ReferenceState.decodeAccounts(message).forEach(account -> describeAccount(change, account));
            case DefineRiskRulesDecoder.TEMPLATE_ID ->
                RiskChanges.decodeRules(message)
                        .forEach((instrumentId, rules) -> addRow(
                                change,
                                "set risk rules",
                                getSymbol(instrumentId),
                                formatUpdate(rules, riskRulesByInstrumentId.put(instrumentId, rules))));
            case DefineReferencePricesDecoder.TEMPLATE_ID -> describeReferencePrices(change, message);
            case DefineDailyLimitsDecoder.TEMPLATE_ID ->
                RiskChanges.decodeMaxDailyValues(message)
                        .forEach((firmId, maxValue) -> addRow(
                                change,
                                "set firm limit",
                                names.getFirms().getFirms().get(firmId).name(),
                                "max_daily_value "
                                        + formatUpdate(maxValue, maxDailyValuesByFirmId.put(firmId, maxValue))));
            default ->
                ReferenceState.decodeRules(message)
                        .forEach((instrumentId, rules) -> addRow(
                                change,
                                "set rules",
                                getSymbol(instrumentId),
                                formatUpdate(rules, rulesByInstrumentId.put(instrumentId, rules))));
        }
    }

    private void describeReferencePrices(Change change, ControlMessage message) {
        int definedCount = message.decode(new DefineReferencePricesDecoder()).definedCount();
        if (definedCount > RiskChanges.MAX_LISTED_PRICE_COUNT) {
            addRow(change, "set reference prices", "", definedCount + " instruments");
        } else {
            RiskChanges.decodeReferencePrices(message)
                    .forEach((instrumentId, price) ->
                            addRow(change, "set reference price", getSymbol(instrumentId), Prices.format(price)));
        }
    }

    private void describeAccount(Change change, Account account) {
        Account previous = accountsById.put(account.id(), account);
        if (previous == null) {
            addRow(
                    change,
                    "create account",
                    account.name(),
                    account.role() + ", " + formatLimits(account)
                            + (account.firm().isNone()
                                    ? ""
                                    : ", firm " + account.firm().name()));
        } else if (!previous.secretHash().equals(account.secretHash())) {
            addRow(change, "rotate secret", account.name(), "");
        } else {
            if (!previous.firm().equals(account.firm())) {
                addRow(change, "set firm", account.name(), account.firm().name());
            }
            if (!previous.withFirm(account.firm()).equals(account)) {
                addRow(
                        change,
                        "set limits",
                        account.name(),
                        formatUpdate(formatLimits(account), formatLimits(previous)));
            }
        }
    }

    /**
     * One row names up to {@link #FIRMS_PER_ROW} client firms, so that a large file does not take a row for each pair.
     */
    private void describeCounterparties(Change change) {
        CounterpartyEdit edit = CounterpartyEdit.decodeEdit(change);
        describeClientFirms(change, edit, edit.blocked(), edit.byDealer() ? "block" : "deny");
        describeClientFirms(change, edit, edit.allowed(), edit.byDealer() ? "unblock" : "allow");
    }

    private void describeClientFirms(Change change, CounterpartyEdit edit, BitSet firmIds, String verb) {
        firmIds.stream()
                .mapToObj(firmId -> CounterpartyCommands.formatClientFirm(names, firmId))
                .gather(Gatherers.windowFixed(FIRMS_PER_ROW))
                .forEach(firms -> addRow(
                        change,
                        verb + " counterparties",
                        CounterpartyCommands.formatClientFirm(names, edit.dealerFirmId()),
                        String.join("; ", firms)));
    }

    private void describeClose(Change change, CloseVenueDecoder close) {
        String detail = Stream.of(close.cancelPostings() != 0 ? "cancel postings" : "", formatId(close.idText()))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(", "));
        addRow(change, "close venue", "", detail);
    }

    private void describeRestriction(Change change, Restriction restriction, boolean added, String detail) {
        int subjectId = restriction.subjectId();
        switch (restriction.kind()) {
            case VENUE_HALT -> addRow(change, added ? "halt venue" : "resume venue", "", "");
            case PRE_OPEN -> addRow(change, added ? "pre-open" : "end pre-open", "", "");
            case INSTRUMENT_HALT -> addRow(change, added ? "halt" : "resume", getSymbol(subjectId), "");
            case INSTRUMENT_DELISTING -> addRow(change, "delist", getSymbol(subjectId), "");
            case ACCOUNT_DISABLE -> addRow(change, added ? "disable" : "enable", getAccountName(subjectId), detail);
            default -> addRow(change, (added ? "add " : "remove ") + restriction.kind(), "", "");
        }
    }

    private void describeSetting(Change change, PutSettingDecoder setting) {
        String key = setting.key();
        if (ProvisionalRetirements.isKey(key) || StartCounts.isKey(key) || key.equals(TimeZoneChanges.KEY)) {
            return;
        }
        String storedValue = setting.value();
        String value = storedValue.isEmpty() ? "default" : storedValue;
        addRow(change, "set", key, formatUpdate(value, settings.put(key, value)));
    }

    private void addRow(Change change, String action, String subject, String detail) {
        Attribution author = change.getAttribution();
        if (!author.equals(Attribution.NONE)) {
            rows.add(new ChangeRow(
                    author.sequence(),
                    change.getId(),
                    author.wallNanos(),
                    getAccountName(author.operatorId()),
                    NodeId.formatSiteName(author.site()),
                    action,
                    subject,
                    detail));
        }
    }

    /** Rules precede their instrument, which an interrupted command may never have created. */
    private String getSymbol(int instrumentId) {
        Instrument instrument = names.findInstrument(instrumentId);
        return instrument == null ? "" : instrument.symbol();
    }

    private String getAccountName(int accountId) {
        Account account = names.findAccount(accountId);
        return account == null ? "" : account.name();
    }

    private static String formatId(String id) {
        return id.isEmpty() ? "" : "id " + id;
    }

    private static String formatLimits(Account account) {
        return "max_quantity " + account.maxQuantity() + ", max_requests_per_second " + account.maxRequestsPerSecond()
                + (account.suspendAfterMillis() == Account.UNLIMITED
                        ? ""
                        : ", suspend_after_ms " + account.suspendAfterMillis());
    }

    private static String formatUpdate(Object value, @Nullable Object previous) {
        return value + (previous == null ? "" : " (was " + previous + ")");
    }
}
