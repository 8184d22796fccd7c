package dev.mulberry.cli;

import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Loads and lists instruments. */
@Command(
        name = "instruments",
        description = "Load or list instruments.",
        subcommands = {InstrumentsCommand.LoadCommand.class, InstrumentsCommand.ListCommand.class})
final class InstrumentsCommand {
    @Command(name = "load", description = "Create the instruments of a CSV file that do not exist yet.")
    static final class LoadCommand extends ChangeCommand {
        @Parameters(paramLabel = "FILE", description = "A CSV file with the column symbol.")
        private Path file = Path.of("");

        @Override
        CompletableFuture<String> sendChange(Session session) throws IOException {
            return new Administration(session).loadInstruments(ReferenceFiles.readSymbols(file));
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
