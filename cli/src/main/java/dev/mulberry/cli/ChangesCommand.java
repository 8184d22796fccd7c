package dev.mulberry.cli;

import dev.mulberry.client.Session;
import dev.mulberry.node.control.ChangePage;
import dev.mulberry.node.control.ChangeRow;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Prints the record of operators' changes. */
@Command(name = "changes", description = "List which operator made each change, and when. Every site lists the same.")
final class ChangesCommand extends SessionCommand {
    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.LowerBound.class,
            description = "Leave out changes before this UTC date or time, such as 2027-01-08 or 2027-01-08T09:30Z.")
    private Instant sinceTime = Instant.MIN;

    @Option(
            names = "--subject",
            paramLabel = "NAME",
            description = "Only the changes of this account, instrument or setting.")
    private @Nullable String subject;

    @Override
    int runSession(Session session) {
        Table table = new Table("time", "operator", "site", "action", "subject", "detail");
        for (ChangeRow row : ChangePage.readAllRows(
                index -> session.runOperatorCommand("changes.list", index).join())) {
            Instant time = Instant.EPOCH.plusNanos(row.wallNanos());
            if (!time.isBefore(sinceTime) && (subject == null || subject.equals(row.subject()))) {
                table.addRow(
                        time.truncatedTo(ChronoUnit.MILLIS).toString(),
                        row.operator(),
                        row.site(),
                        row.action(),
                        row.subject(),
                        row.detail());
            }
        }
        printTable(table);
        return ExitCode.OK;
    }
}
