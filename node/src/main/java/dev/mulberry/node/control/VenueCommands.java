package dev.mulberry.node.control;

import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.ReferenceState.Restriction;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TradingPhase;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The operator commands for halts, the close, quota policy and sites. */
final class VenueCommands {
    private static final int MAX_SETTING_LENGTH = 64;
    private static final String CANCEL_POSTINGS = "cancel-postings";

    private VenueCommands() {}

    static void registerCommands(ControlLoop control, NodeContext node) {
        control.registerEdit(
                "halt",
                Scope.SITE_LEADER,
                (rows, changes) -> haltTrading(Arguments.requireOneRow(rows).getText(0), changes));
        control.registerEdit(
                "resume",
                Scope.SITE_LEADER,
                (rows, changes) -> resumeTrading(Arguments.requireOneRow(rows).getText(0), changes));
        control.registerEdit(
                "close",
                Scope.SITE_LEADER,
                (rows, changes) -> closeVenue(Arguments.requireOneRow(rows), changes, node));
        control.registerEdit("policy.set", Scope.WRITER, VenueCommands::setPolicy);
    }

    private static String haltTrading(String symbol, ChangeSet changes) {
        changes.addRestriction(parseHalt(symbol, changes.getData()));
        return "halted " + (symbol.isEmpty() ? "the venue" : symbol);
    }

    /** The arguments are the option and the id. */
    private static String closeVenue(Arguments arguments, ChangeSet changes, NodeContext node) {
        String option = arguments.getText(0);
        if (!option.isEmpty() && !option.equals(CANCEL_POSTINGS)) {
            throw new CommandException("expected '" + CANCEL_POSTINGS + "' or no argument, not '" + option + "'");
        }
        Optional<String> id = changes.closeVenue(
                !option.isEmpty(), arguments.getText(1), node.getSiteState().getSiteRulesVersion());
        return "closed the venue: trading is halted, DAY orders expire and postings "
                + (option.isEmpty() ? "stay" : "are cancelled") + WithdrawalIds.describeId(id)
                + TradingDayCommands.describeSchedule(
                        TradingPhase.CLOSED, changes.getData().getScheduleState());
    }

    private static String resumeTrading(String symbol, ChangeSet changes) {
        ReferenceData data = changes.getData();
        changes.removeRestriction(parseHalt(symbol, data));
        if (symbol.isEmpty()) {
            changes.removeRestriction(TradingDayCommands.PRE_OPEN);
            return "resumed the venue; " + data.getHaltedInstrumentIds().count()
                    + " instruments are halted individually"
                    + TradingDayCommands.describeSchedule(TradingPhase.OPEN, data.getScheduleState());
        }
        return "resumed " + symbol + (data.isVenueHalted() ? ", but the whole venue is still halted" : "");
    }

    private static Restriction parseHalt(String symbol, ReferenceData data) {
        if (symbol.isEmpty()) {
            return new Restriction(RestrictionKind.VENUE_HALT, Protocol.ALL_INSTRUMENTS);
        }
        Instrument instrument = InstrumentCommands.requireInstrument(symbol, data);
        if (data.isDelisted(instrument.id())) {
            throw new CommandException("instrument " + symbol + " is delisted, and never trades again");
        }
        return new Restriction(RestrictionKind.INSTRUMENT_HALT, instrument.id());
    }

    /** Rows are key and value. */
    private static String setPolicy(List<Arguments> rows, ChangeSet changes) {
        Map<String, String> settings = new TreeMap<>(changes.getData().getSettings());
        for (Arguments row : rows) {
            String value = row.getText(1);
            if (!PolicyKeys.NAMES.contains(row.getText(0)) || value.isEmpty() || value.length() > MAX_SETTING_LENGTH) {
                throw new CommandException(
                        "expected one of " + PolicyKeys.NAMES + " and its value, not " + row.values());
            }
            settings.put(row.getText(0), value);
        }
        PolicySettings policy = PolicyKeys.readPolicy(settings, PolicySettings.DEFAULT);
        if (policy.parkIdleMillis() == 0) {
            throw new CommandException("park_idle_ms must be at least 1; park_percent=0 turns parking off");
        }
        settings.forEach(changes::putSetting);
        return "applied " + policy;
    }

    /**
     * The answer tells an operator to empty the retired site's disks, so {@code survey} must show that its logs are
     * closed.
     */
    static String joinSite(int site, SiteLinkSurvey survey, ChangeSet changes) {
        SiteState current = changes.getData().getSiteState(site);
        if (current.equals(SiteState.INITIAL)) {
            throw new CommandException(
                    "site " + NodeId.formatSiteName(site) + " is active; retire it before joining a replacement");
        }
        if (!current.retired()) {
            return "site " + NodeId.formatSiteName(site) + " is already active as incarnation " + current.incarnation()
                    + "; nothing changed";
        }
        if (!survey.areLogsClosed(site, current.incarnation())) {
            throw new CommandException(
                    Reason.UNAVAILABLE,
                    "the logs of site " + NodeId.formatSiteName(site)
                            + " are not closed, so its data directories may hold the only copy of confirmed fills. Nothing changed; see `mulberry status`");
        }
        int incarnation = current.incarnation() + 1;
        changes.setSiteState(site, new SiteState(incarnation, false));
        return "site " + NodeId.formatSiteName(site) + " joins as incarnation " + incarnation;
    }

    static int parseOtherSite(Arguments arguments, NodeContext node) {
        int site = arguments.getSite(0);
        if (site >= node.getTopology().getSiteCount()) {
            throw new CommandException("the cluster has no site " + NodeId.formatSiteName(site));
        }
        if (site == node.getSite()
                || node.getReferenceData().getSiteState(node.getSite()).retired()) {
            throw new CommandException(
                    "connect to an active site other than " + NodeId.formatSiteName(site) + " to retire or join it");
        }
        return site;
    }
}
