package dev.mulberry.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.base.TimeConverter;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.ReportFilter;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Prints the newest records of all nodes' access logs. */
@Command(
        name = "access-log",
        description = "Show the latest logons, and the refusals that left no event, of all nodes.")
public final class AccessLogCommand extends SessionCommand {
    private static final List<String> COLUMNS =
            List.of("time", "node", "type", "account", "address", "instrument", "request_id", "reason", "detail");

    @Option(
            names = "--for",
            paramLabel = "ACCOUNT",
            description = "Only this account. Default: all that --account may see.")
    private String account = "";

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Only records from this time on, such as 2027-01-08T14:30:00Z.")
    private @Nullable Instant since;

    @Override
    protected int runSession(Session session) throws IOException {
        // This fails for a wrong --for, which each node's answer would only warn of.
        session.getReports().validateFilter(new ReportFilter(account, "", null)).join();
        AccessRecords access = AccessRecords.collect(
                getClient(),
                getConnection(),
                new AccessRecords.Selection(
                        account,
                        /* requestId= */ 0,
                        since == null ? 0 : ChronoUnit.NANOS.between(Instant.EPOCH, since)));
        if (isJson()) {
            access.records().forEach(record -> getOutput().print(record + "\n"));
            getOutput().flush();
        } else {
            Table table = new Table(COLUMNS.toArray(String[]::new));
            for (JsonNode record : access.records()) {
                table.addRow(
                        COLUMNS.stream().map(name -> record.path(name).asText()).toArray());
            }
            printTable(table);
        }
        access.warnings().forEach(warning -> printNote("Warning: " + warning));
        return ExitCode.OK;
    }
}
