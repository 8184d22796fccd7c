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
        // Release 0.6.0 would ignore the fifth argument of instruments.define, and refuses this name.
        control.registerEdit("instruments.define-fills", Scope.WRITER, commands::defineInstruments);
        control.registerEdit("instruments.delist", Scope.SITE_LEADER, commands::delistInstrument);
    }

    static Instrument requireInstrument(String symbol, ReferenceData data) {
        Instrument instrument = data.findInstrument(symbol);
        if (instrument == null) {
            throw new CommandException(Reason.UNKNOWN_INSTRUMENT, "there is no instrument '" + symbol + "'");
        }
        return instrument;
    }

    /** Rows are symbol, tick size, lot size, minimum quantity and minimum fill quantity. An empty rule keeps its value. */
    private String defineInstruments(List<Arguments> rows, ChangeSet changes) {
        ReferenceData data = changes.getData();
        Map<String, Instrument> createdBySymbol = new LinkedHashMap<>();
        Map<Integer, InstrumentRules> changedRules = new LinkedHashMap<>();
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
            if (rules.minFillQuantity() != 0
                    && node.getSiteRulesVersion() < InstrumentControls.MIN_FILL_RULES_VERSION) {
                throw new CommandException("min_fill_quantity of " + symbol + " needs rules version "
                        + InstrumentControls.MIN_FILL_RULES_VERSION
                        + ", which begins when every site is upgraded; this site has version "
                        + node.getSiteRulesVersion());
            }
            if (!rules.equals(storedRules)) {
                changedRules.put(instrument.id(), rules);
            }
        }
        // Rules come first, so that an interrupted command leaves no instrument without them.
        changes.defineInstrumentRules(changedRules);
        changes.defineInstruments(List.copyOf(createdBySymbol.values()));
        return "created " + createdBySymbol.size() + " instruments; " + (rows.size() - createdBySymbol.size())
                + " existed" + (changedRules.isEmpty() ? "" : "; set the rules of " + changedRules.size());
    }

    private String delistInstrument(List<Arguments> rows, ChangeSet changes) {
        Instrument instrument = requireInstrument(rows.getFirst().getText(0), changes.getData());
        if (!changes.getData().isDelisted(instrument.id())) {
            changes.addRestriction(new Restriction(RestrictionKind.INSTRUMENT_DELISTING, instrument.id()));
        }
        return "delisted " + instrument.symbol();
    }

    private static InstrumentRules parseRules(Arguments row, InstrumentRules current) {
        String symbol = row.getText(0);
        long tickSize = row.getText(1).isEmpty()
                ? current.tickSize()
                : row.parseArgument(1, "tick_size of " + symbol, Prices::parse);
        if (tickSize < 0) {
            throw new CommandException("tick_size of " + symbol + " must not be negative: " + row.getText(1));
        }
        return new InstrumentRules(
                tickSize,
                (int) row.getNumber(2, "lot_size of " + symbol, Integer.MAX_VALUE, current.lotSize()),
                row.getNumber(3, "min_quantity of " + symbol, EngineSettings.MAX_QUANTITY, current.minQuantity()),
                (int) row.getNumber(4, "min_fill_quantity of " + symbol, Integer.MAX_VALUE, current.minFillQuantity()));
    }
}
