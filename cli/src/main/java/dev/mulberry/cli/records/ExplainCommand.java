package dev.mulberry.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.export.RangeSelector;
import dev.mulberry.cli.venue.AccountsCommand;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.node.control.AccountRow;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the timeline of one request, from the history and from the nodes' access logs. */
@Command(name = "explain", description = "Show what happened to an order or a posting, and why it got its price.")
public final class ExplainCommand extends SessionCommand {
    @Parameters(index = "0", paramLabel = "INSTRUMENT", description = "The instrument's symbol.")
    private String symbol = "";

    @Parameters(
            index = "1",
            paramLabel = "REQUEST_ID",
            description = "The id of the request. In FIX it is OrderID (37).")
    private long requestId;

    @Option(
            names = "--for",
            paramLabel = "ACCOUNT",
            description = "The request's account. Default: each that --account may see and that has used the id.")
    private String account = "";

    @Override
    protected int runSession(Session session) throws IOException {
        Instrument instrument = session.findInstrument(symbol).join();
        List<HistoryPage.Event> events = session.getReports()
                .readRequestHistory(account, instrument, requestId)
                .join();
        CompletableFuture<List<Integer>> unreachableSites =
                session.getReports().findUnreachableSites(new ReportFilter("", "", instrument));
        boolean readsAll = AccountRoles.readsAllAccounts(session.getLogon().role());
        String ownName = getConnection().getAccount();
        IntFunction<String> accountNames = readsAll
                ? readAccountNames(session)
                : id -> id == session.getLogon().accountId() ? ownName : "account " + id;
        Timeline timeline = new Timeline(requestId, readsAll ? account : ownName, accountNames);
        events.forEach(timeline::addEvent);
        AccessRecords access = AccessRecords.collect(
                getClient(), getConnection(), new AccessRecords.Selection(account, requestId, /* minTimestamp= */ 0));
        for (JsonNode refusal : access.records()) {
            if (refusal.path("instrument").asText(symbol).equals(symbol)) {
                timeline.addRefusal(refusal);
            }
        }
        printSteps(timeline.listSteps());
        access.warnings().forEach(warning -> printNote("Warning: refusals may be missing: " + warning));
        warnOfUnreachableSites(unreachableSites.join());
        if (RangeSelector.hasArchivedEvents(session::getDigest, instrument.shard())) {
            printNote("Warning: retention has archived this instrument's oldest events.");
        }
        if (timeline.listSteps().isEmpty()) {
            throw new MulberryException(
                    Reason.UNKNOWN_TARGET, "this site has no record of request " + requestId + " in " + symbol);
        }
        return ExitCode.OK;
    }

    private static IntFunction<String> readAccountNames(Session session) {
        List<AccountRow> accounts = AccountsCommand.listAccounts(session);
        return id -> id < accounts.size() ? accounts.get(id).name() : "account " + id;
    }

    private void printSteps(List<Timeline.Step> steps) {
        Table table = isJson()
                ? new Table("time", "source", "account", "type", "description", "fields")
                : new Table("time", "source", "account", "type", "description");
        for (Timeline.Step step : steps) {
            String time = Instant.EPOCH.plusNanos(step.timestamp()).toString();
            if (isJson()) {
                table.addRow(
                        time,
                        step.source(),
                        step.account(),
                        step.type(),
                        step.description(),
                        new RawValue(step.fields().toString()));
            } else {
                table.addRow(time, step.source(), step.account(), step.type(), step.description());
            }
        }
        if (!steps.isEmpty()) {
            printTable(table);
        }
    }
}
