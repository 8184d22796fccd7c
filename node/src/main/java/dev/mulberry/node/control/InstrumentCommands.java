package dev.mulberry.node.control;

import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.InstrumentControls;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.control.ReferenceState.Restriction;
import dev.mulberry.node.control.codec.RestrictionKind;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RiskRules;
import dev.mulberry.protocol.Values;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The operator commands that create instruments, set their rules and delist them. */
final class InstrumentCommands {
    private final NodeContext node;

    private InstrumentCommands(NodeContext node) {
        this.node = node;
    }

    static void registerCommands(ControlLoop control, NodeContext node) {
        InstrumentCommands commands = new InstrumentCommands(node);
        control.registerEdit("instruments.load", Scope.WRITER, commands::defineInstruments);
        control.registerEdit("instruments.define", Scope.WRITER, commands::defineInstruments);
        // Release 0.6.0 would ignore the arguments after the fourth of instruments.define, and refuses this name.
        control.registerEdit("instruments.define-all", Scope.WRITER, commands::defineInstruments);
        control.registerEdit("instruments.delist", Scope.SITE_LEADER, commands::delistInstrument);
    }

    static Instrument requireInstrument(String symbol, ReferenceData data) {
        Instrument instrument = data.findInstrument(symbol);
        if (instrument == null) {
            throw new CommandException(Reason.UNKNOWN_INSTRUMENT, "there is no instrument '" + symbol + "'");
        }
        return instrument;
    }

    /**
     * Rows are symbol, tick size, lot size, minimum quantity, minimum fill quantity, reference price, price band,
     * maximum order value and price type. An empty rule keeps its value.
     */
    private String defineInstruments(List<Arguments> rows, ChangeSet changes) {
        ReferenceData data = changes.getData();
        Map<String, Instrument> createdBySymbol = new LinkedHashMap<>();
        Map<Integer, InstrumentRules> changedRules = new LinkedHashMap<>();
        Map<Integer, RiskRules> changedRiskRules = new LinkedHashMap<>();
        for (Arguments row : rows) {
            String symbol = row.getText(0);
            if (!Instrument.isValidSymbol(symbol)) {
                throw new CommandException(Instrument.describeInvalidSymbol(symbol));
            }
            Instrument existing = data.findInstrument(symbol);
            int nextId = data.getInstruments().size() + createdBySymbol.size();
            Instrument instrument = existing != null
                    ? existing
                    : createdBySymbol.computeIfAbsent(
                            symbol,
                            _ -> new Instrument(
                                    nextId, symbol, nextId % node.getTopology().getShardCount()));
            InstrumentRules storedRules = data.getInstrumentRules(instrument.id());
            InstrumentRules rules = parseRules(row, existing == null ? InstrumentRules.NONE : storedRules);
            RiskRules storedRiskRules = data.getRiskRules().getRules(instrument.id());
            RiskRules riskRules = parseRiskRules(row, existing == null ? RiskRules.NONE : storedRiskRules);
            if (rules.minFillQuantity() != 0) {
                requireRulesVersion(node, InstrumentControls.MIN_FILL_RULES_VERSION, "min_fill_quantity of " + symbol);
            }
            if (!riskRules.equals(storedRiskRules)) {
                requireRulesVersion(node, RiskChanges.FIRST_RULES_VERSION, "a risk rule of " + symbol);
                changedRiskRules.put(instrument.id(), riskRules);
            }
            if (!rules.equals(storedRules)) {
                changedRules.put(instrument.id(), rules);
            }
        }
        // Rules come first, so that an interrupted command leaves no instrument without them.
        changes.defineInstrumentRules(changedRules);
        RiskChanges.defineRules(changes, changedRiskRules);
        changes.defineInstruments(List.copyOf(createdBySymbol.values()));
        return "created " + createdBySymbol.size() + " instruments; " + (rows.size() - createdBySymbol.size())
                + " existed" + (changedRules.isEmpty() ? "" : "; set the rules of " + changedRules.size())
                + describeRiskRules(changedRiskRules.values());
    }

    static void requireRulesVersion(NodeContext node, int rulesVersion, String subject) {
        if (node.getSiteState().getSiteRulesVersion() < rulesVersion) {
            throw new CommandException(subject + " needs rules version " + rulesVersion
                    + ", which begins when every site is upgraded; this site has version "
                    + node.getSiteState().getSiteRulesVersion());
        }
    }

    private static String describeRiskRules(Collection<RiskRules> changedRules) {
        long inactiveCount = changedRules.stream()
                .filter(rules -> rules.priceBandPercent() != 0 && !rules.hasPriceBand())
                .count();
        return (changedRules.isEmpty() ? "" : "; set the risk rules of " + changedRules.size())
                + (inactiveCount == 0
                        ? ""
                        : ", of which " + inactiveCount + " have no price band until they get a reference_price");
    }

    private String delistInstrument(List<Arguments> rows, ChangeSet changes) {
        Instrument instrument = requireInstrument(Arguments.requireOneRow(rows).getText(0), changes.getData());
        if (!changes.getData().isDelisted(instrument.id())) {
            changes.addRestriction(new Restriction(RestrictionKind.INSTRUMENT_DELISTING, instrument.id()));
        }
        return "delisted " + instrument.symbol();
    }

    private static InstrumentRules parseRules(Arguments row, InstrumentRules current) {
        String symbol = row.getText(0);
        return new InstrumentRules(
                parseDecimal(row, 1, "tick_size of " + symbol, Long.MAX_VALUE, current.tickSize()),
                (int) row.getNumber(2, "lot_size of " + symbol, Integer.MAX_VALUE, current.lotSize()),
                row.getNumber(3, "min_quantity of " + symbol, EngineSettings.MAX_QUANTITY, current.minQuantity()),
                (int) row.getNumber(4, "min_fill_quantity of " + symbol, Integer.MAX_VALUE, current.minFillQuantity()));
    }

    private static RiskRules parseRiskRules(Arguments row, RiskRules current) {
        String symbol = row.getText(0);
        return new RiskRules(
                parseDecimal(row, 5, "reference_price of " + symbol, Long.MAX_VALUE, current.referencePrice()),
                parseDecimal(
                        row,
                        6,
                        "price_band_percent of " + symbol,
                        RiskRules.MAX_PRICE_BAND_PERCENT,
                        current.priceBandPercent()),
                row.getNumber(7, "max_order_value of " + symbol, Values.MAX_LIMIT, current.maxOrderValue()),
                row.getText(8).isEmpty()
                        ? current.priceType()
                        : row.parseArgument(8, "rule of " + symbol, RiskRules::parsePriceType));
    }

    /** Like {@link Arguments#getNumber}, for a number that is scaled like a price. */
    private static long parseDecimal(Arguments row, int index, String name, long maxValue, long defaultValue) {
        long value = row.getText(index).isEmpty() ? defaultValue : row.parseArgument(index, name, Prices::parse);
        if (value < 0) {
            throw new CommandException(name + " must not be negative: " + row.getText(index));
        }
        if (value > maxValue) {
            throw new CommandException(
                    name + " must not exceed " + Prices.format(maxValue) + ": " + row.getText(index));
        }
        return value;
    }
}
