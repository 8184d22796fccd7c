package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.base.TimeConverter;
import dev.mulberry.client.Session;
import dev.mulberry.node.control.ChangePage;
import dev.mulberry.node.control.ChangeRow;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Prints the record of operators' changes. */
@Command(name = "changes", description = "List which operator made each change, and when. Every site lists the same.")
public final class ChangesCommand extends SessionCommand {
    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.LowerBound.class,
            description = "Leave out changes before this UTC date or time, such as 2027-01-08 or 2027-01-08T09:30Z.")
    private Instant sinceTime = Instant.EPOCH;

    @Option(
            names = "--subject",
            paramLabel = "NAME",
            description = "Only the changes of this account, instrument or setting.")
    private String subject = "";

    @Override
    protected int runSession(Session session) {
        Table table = new Table("time", "operator", "site", "action", "subject", "detail");
        long sinceNanos = Math.max(0, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, sinceTime)));
        for (ChangeRow row : ChangePage.readAllRows(
                new ChangePage.Filter(subject, sinceNanos),
                arguments -> session.runOperatorCommand("changes.list", List.of(arguments))
                        .join())) {
            table.addRow(
                    Instant.EPOCH
                            .plusNanos(row.wallNanos())
                            .truncatedTo(ChronoUnit.MILLIS)
                            .toString(),
                    row.operator(),
                    row.site(),
                    row.action(),
                    row.subject(),
                    row.detail());
        }
        printTable(table);
        return ExitCode.OK;
    }
}
