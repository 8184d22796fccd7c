package dev.mulberry.cli;

import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Prices;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads, lists and delists instruments. */
@Command(
        name = "instruments",
        description = "Load, list or delist instruments.",
        subcommands = {
            InstrumentsCommand.LoadCommand.class,
            InstrumentsCommand.ListCommand.class,
            InstrumentsCommand.DelistCommand.class
        })
final class InstrumentsCommand {
    @Command(
            name = "load",
            description = "Create the instruments of a CSV file that do not exist yet, and update their rules.")
    static final class LoadCommand extends FileLoadCommand {
        @Parameters(
                paramLabel = "FILE",
                description =
                        "A CSV file with the column symbol, and optionally tick_size, lot_size, min_quantity and min_fill_quantity.")
        private Path file = Path.of("");

        @Option(
                names = "--accept-symbol",
                paramLabel = "SYMBOL",
                description = "A new symbol that is correct although it looks like a mistake, such as TOTAL.")
        private Set<String> acceptedSymbols = new HashSet<>();

        @Override
        CompletableFuture<String> sendChange(Session session) throws IOException {
            return new Administration(session)
                    .defineInstruments(readFile(readRulesBySymbol(session).keySet()));
        }

        @Override
        Table tabulateChanges(Session session) throws IOException {
            Map<String, InstrumentRules> rulesBySymbol = readRulesBySymbol(session);
            Table table = new Table("action", "symbol", "tick_size", "lot_size", "min_quantity", "min_fill_quantity");
            for (InstrumentDefinition instrument : readFile(rulesBySymbol.keySet())) {
                InstrumentRules existing = rulesBySymbol.get(instrument.symbol());
                InstrumentRules rules = instrument.updateRules(existing == null ? InstrumentRules.NONE : existing);
                if (!rules.equals(existing)) {
                    table.addRow(
                            existing == null ? "create" : "update",
                            instrument.symbol(),
                            Prices.toDecimal(rules.tickSize()),
                            rules.lotSize(),
                            rules.minQuantity(),
                            rules.minFillQuantity());
                }
            }
            return table;
        }

        private List<InstrumentDefinition> readFile(Set<String> existingSymbols) throws IOException {
            return ReferenceFiles.readInstruments(
                    file, ignoredColumns, existingSymbols, acceptedSymbols, this::printNote);
        }

        private static Map<String, InstrumentRules> readRulesBySymbol(Session session) {
            return session.listInstrumentDetails().join().stream()
                    .collect(Collectors.toMap(details -> details.instrument().symbol(), InstrumentDetails::rules));
        }
    }

    @Command(name = "list", description = "List the instruments. A rule of 0 is no rule.")
    static final class ListCommand extends SessionCommand {
        @Override
        int runSession(Session session) {
            Table table = new Table(
                    "id", "symbol", "shard", "tick_size", "lot_size", "min_quantity", "min_fill_quantity", "state");
            for (InstrumentDetails details : session.listInstrumentDetails().join()) {
                table.addRow(
                        details.instrument().id(),
                        details.instrument().symbol(),
                        details.instrument().shard(),
                        Prices.toDecimal(details.rules().tickSize()),
                        details.rules().lotSize(),
                        details.rules().minQuantity(),
                        details.rules().minFillQuantity(),
                        details.delisted() ? "delisted" : details.halted() ? "halted" : "open");
            }
            printTable(table);
            return ExitCode.OK;
        }
    }

    @Command(name = "delist", description = "End all trading in an instrument. It cannot be undone; its history stays.")
    static final class DelistCommand extends SiteChangeCommand {
        @Parameters(paramLabel = "INSTRUMENT", description = "The instrument's symbol.")
        private String symbol = "";

        @Override
        CompletableFuture<String> sendChange(Session session) {
            return new Administration(session).delistInstrument(symbol);
        }
    }
}
