package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.reference.ReferenceFiles;
import dev.mulberry.cli.reference.RiskColumns;
import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.RiskRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
public final class InstrumentsCommand {
    @Command(
            name = "load",
            description = "Create the instruments of a CSV file that do not exist yet, and update their rules.")
    static final class LoadCommand extends FileLoadCommand {
        @Parameters(
                paramLabel = "FILE",
                description =
                        "A CSV file with the column symbol, and optionally tick_size, lot_size, min_quantity, min_fill_quantity,"
                                + " reference_price, price_band_percent, max_order_value and price_type.")
        private Path file = Path.of("");

        @Option(
                names = "--accept-symbol",
                paramLabel = "SYMBOL",
                description = "A new symbol that is correct although it looks like a mistake, such as TOTAL.")
        private Set<String> acceptedSymbols = new HashSet<>();

        @Override
        CompletableFuture<String> sendChange(Session session) throws IOException {
            return new Administration(session)
                    .defineInstruments(readFile(readDetailsBySymbol(session).keySet()));
        }

        @Override
        Table tabulateChanges(Session session) throws IOException {
            Map<String, InstrumentDetails> detailsBySymbol = readDetailsBySymbol(session);
            Table table = createTable(List.of("action", "symbol"), List.of());
            for (InstrumentDefinition instrument : readFile(detailsBySymbol.keySet())) {
                InstrumentDetails existing = detailsBySymbol.get(instrument.symbol());
                InstrumentRules rules =
                        instrument.updateRules(existing == null ? InstrumentRules.NONE : existing.rules());
                RiskRules riskRules =
                        instrument.risk().updateRules(existing == null ? RiskRules.NONE : existing.riskRules());
                if (existing == null || !rules.equals(existing.rules()) || !riskRules.equals(existing.riskRules())) {
                    addRow(
                            table,
                            List.of(existing == null ? "create" : "update", instrument.symbol()),
                            rules,
                            riskRules,
                            List.of());
                }
            }
            return table;
        }

        private List<InstrumentDefinition> readFile(Set<String> existingSymbols) throws IOException {
            return ReferenceFiles.readInstruments(
                    file, ignoredColumns, existingSymbols, acceptedSymbols, this::printNote);
        }

        private static Map<String, InstrumentDetails> readDetailsBySymbol(Session session) {
            return session.listInstrumentDetails().join().stream()
                    .collect(Collectors.toMap(details -> details.instrument().symbol(), details -> details));
        }
    }

    @Command(name = "list", description = "List the instruments. A rule of 0 is no rule.")
    static final class ListCommand extends SessionCommand {
        @Override
        protected int runSession(Session session) {
            Table table = createTable(List.of("id", "symbol", "shard"), List.of("state"));
            for (InstrumentDetails details : session.listInstrumentDetails().join()) {
                Instrument instrument = details.instrument();
                addRow(
                        table,
                        List.of(instrument.id(), instrument.symbol(), instrument.shard()),
                        details.rules(),
                        details.riskRules(),
                        List.of(details.delisted() ? "delisted" : details.halted() ? "halted" : "open"));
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

    private static Table createTable(List<String> firstColumns, List<String> lastColumns) {
        return new Table(Stream.of(firstColumns, ReferenceFiles.RULE_COLUMNS, lastColumns)
                .flatMap(List::stream)
                .toArray(String[]::new));
    }

    private static void addRow(
            Table table, List<?> firstCells, InstrumentRules rules, RiskRules riskRules, List<?> lastCells) {
        List<?> ruleCells = List.of(
                Prices.toDecimal(rules.tickSize()), rules.lotSize(), rules.minQuantity(), rules.minFillQuantity());
        table.addRow(Stream.of(firstCells, ruleCells, RiskColumns.formatRules(riskRules), lastCells)
                .flatMap(List::stream)
                .toArray());
    }
}
