package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Session;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/**
 * A command that loads a CSV file of reference data. It checks the whole file against the venue before it sends any
 * row.
 */
abstract class FileLoadCommand extends ChangeCommand {
    @Option(names = "--dry-run", description = "Check the file and list what would change, without changing it.")
    private boolean dryRun;

    @Option(
            names = "--ignore-column",
            split = ",",
            paramLabel = "NAME",
            description = "A column that is not for Mulberry. Any other unknown column is an error.")
    List<String> ignoredColumns = new ArrayList<>();

    /** Returns one row for each row of the file that would change something. */
    abstract Table tabulateChanges(Session session) throws IOException;

    @Override
    protected final int runSession(Session session) throws IOException {
        if (!dryRun) {
            return super.runSession(session);
        }
        printTable(tabulateChanges(session));
        printNote("This was a dry run: nothing changed.");
        return ExitCode.OK;
    }
}
