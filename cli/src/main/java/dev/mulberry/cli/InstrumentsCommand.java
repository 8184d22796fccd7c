package dev.mulberry.cli;

import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.protocol.Instrument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads and lists instruments. */
@Command(
        name = "instruments",
        description = "Load or list instruments.",
        subcommands = {InstrumentsCommand.LoadCommand.class, InstrumentsCommand.ListCommand.class})
final class InstrumentsCommand {
    @Command(name = "load", description = "Create the instruments of a CSV file that do not exist yet.")
    static final class LoadCommand extends FileLoadCommand {
        @Parameters(paramLabel = "FILE", description = "A CSV file with the column symbol.")
        private Path file = Path.of("");

        @Option(
                names = "--accept-symbol",
                paramLabel = "SYMBOL",
                description = "A new symbol that is correct although it looks like a mistake, such as TOTAL.")
        private Set<String> acceptedSymbols = new HashSet<>();

        @Override
        CompletableFuture<String> sendChange(Session session) throws IOException {
            return new Administration(session).loadInstruments(readFile(listSymbols(session)));
        }

        @Override
        Table tabulateChanges(Session session) throws IOException {
            Set<String> existingSymbols = listSymbols(session);
            Table table = new Table("action", "symbol");
            readFile(existingSymbols).stream()
                    .filter(symbol -> !existingSymbols.contains(symbol))
                    .forEach(symbol -> table.addRow("create", symbol));
            return table;
        }

        private List<String> readFile(Set<String> existingSymbols) throws IOException {
            return ReferenceFiles.readSymbols(file, ignoredColumns, existingSymbols, acceptedSymbols);
        }

        private static Set<String> listSymbols(Session session) {
            return session.listInstruments().join().stream()
                    .map(Instrument::symbol)
                    .collect(Collectors.toSet());
        }
    }

    @Command(name = "list", description = "List the instruments.")
    static final class ListCommand extends SessionCommand {
        @Override
        int runSession(Session session) {
            Table table = new Table("id", "symbol", "shard");
            session.listInstruments()
                    .join()
                    .forEach(instrument -> table.addRow(instrument.id(), instrument.symbol(), instrument.shard()));
            printTable(table);
            return ExitCode.OK;
        }
    }
}
