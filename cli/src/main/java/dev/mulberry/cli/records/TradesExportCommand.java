package dev.mulberry.cli.records;

import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.export.FollowedFile;
import dev.mulberry.cli.export.TradeFile;
import dev.mulberry.client.Session;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.Reports;
import dev.mulberry.client.report.TradeReader;
import dev.mulberry.client.report.TradeSelection;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes the selected trades to a new file, or appends them to a followed one. */
@Command(name = "export", description = "Write one row per trade to a file, in order of time.")
final class TradesExportCommand extends ReportCommand {
    private static final Duration FOLLOW_INTERVAL = Duration.ofMillis(100);

    @Parameters(paramLabel = "FILE", description = "The file to create. Its name ends in .csv or .jsonl.")
    private Path outputFile = Path.of("");

    @Mixin
    private DateOptions dateOptions = new DateOptions();

    @Option(
            names = "--follow",
            description =
                    "Append each trade once it is stable, until interrupted or the end of --date. The same command continues the file.")
    private boolean follow;

    @Option(
            names = "--partial",
            description = "Export what this site has now, instead of waiting for the other sites or failing.")
    private boolean partial;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for the other sites. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 10;

    private long completeThroughTimestamp;

    @Override
    protected int runSession(Session session) throws IOException, InterruptedException {
        if (follow && partial) {
            throw new IllegalArgumentException("--follow cannot be combined with --partial");
        }
        TradeFile file = new TradeFile(outputFile);
        ReportFilter filter = createFilter(session);
        try {
            if (follow) {
                followTrades(session, filter, file);
                return ExitCode.OK;
            }
            TradeSelection selection = dateOptions.createSelection(session.getReports(), filter);
            long tradeCount = file.writeTrades(() -> openReader(session, selection));
            Table result = new Table("file", "trades", "complete_through");
            result.addRow(
                    outputFile.toString(),
                    tradeCount,
                    completeThroughTimestamp == 0
                            ? ""
                            : Instant.EPOCH.plusNanos(completeThroughTimestamp).toString());
            printTable(result);
            return ExitCode.OK;
        } catch (CompletionException e) {
            throw addAdvice(e);
        }
    }

    /** Returns {@code failure} with the option that avoids it, if there is one. */
    static RuntimeException addAdvice(CompletionException failure) {
        Throwable cause = failure;
        while (cause.getCause() != null && !(cause instanceof MulberryException)) {
            cause = cause.getCause();
        }
        return cause instanceof MulberryException refusal && refusal.getReason() == Reason.HISTORY_EXPIRED
                ? new IllegalStateException(
                        refusal.getMessage() + "; select a day within the retention period with --date", refusal)
                : failure;
    }

    private TradeReader openReader(Session session, TradeSelection selection) {
        Reports reports = session.getReports();
        TradeReader reader = partial
                ? reports.readLiveTrades(selection).join()
                : reports.readCompleteTrades(selection, Duration.ofSeconds(waitSeconds))
                        .exceptionally(failure -> {
                            throw failure.getCause() instanceof MulberryException refusal
                                            && refusal.getReason() == Reason.NOT_CAUGHT_UP
                                    ? new IllegalStateException(
                                            "nothing was exported: after " + waitSeconds + " s, " + refusal.getMessage()
                                                    + ". Every site must be reachable: see `mulberry status`. Give a longer --wait, or --partial for the trades that this site has",
                                            refusal)
                                    : new CompletionException(failure);
                        })
                        .join();
        warnOfUnreachableSites(reader.getUnreachableSites());
        completeThroughTimestamp = reader.getCompleteThroughTimestamp();
        return reader;
    }

    private void followTrades(Session session, ReportFilter filter, TradeFile rows)
            throws IOException, InterruptedException {
        Reports reports = session.getReports();
        FollowSteps.repeatUntilAvailable(() -> reports.validateFilter(filter).get(), this::printNote);
        TradeSelection selection =
                FollowSteps.repeatUntilAvailable(() -> dateOptions.createSelection(reports, filter), this::printNote);
        EventToken beginning = EventToken.ofBeginning(session.getLogon().shardCount());
        try (FollowedFile file =
                FollowedFile.open(outputFile, formatSelection(session, selection), beginning, rows.formatHeader())) {
            FollowSteps.prepareFile(session, file, outputFile, this::printNote);
            while (true) {
                TradeReader reader = FollowSteps.repeatUntilAvailable(
                        () -> reports.readStableTrades(selection, file.getToken())
                                .get(),
                        this::printNote);
                for (List<Trade> trades = readBatch(reader); !trades.isEmpty(); trades = readBatch(reader)) {
                    file.appendText(rows.formatTrades(trades));
                }
                FollowSteps.updateDigests(
                        session, file, file.listShardsDueForDigest(reader.getEndToken()), this::printNote);
                file.advanceToken(reader.getEndToken());
                if (reader.getCompleteThroughTimestamp() >= selection.maxTimestamp()) {
                    file.writeCheckpoint();
                    return;
                }
                Thread.sleep(FOLLOW_INTERVAL);
            }
        }
    }

    private List<Trade> readBatch(TradeReader reader) throws InterruptedException {
        return FollowSteps.repeatUntilAvailable(() -> reader.nextBatch().get(), this::printNote);
    }

    private static String formatSelection(Session session, TradeSelection selection) {
        ReportFilter filter = selection.filter();
        return "%d:TRADES:%s:%s:%d:%d:%d"
                .formatted(
                        session.getLogon().accountId(),
                        URLEncoder.encode(filter.account(), StandardCharsets.UTF_8),
                        URLEncoder.encode(filter.firm(), StandardCharsets.UTF_8),
                        filter.getInstrumentId(),
                        selection.minTimestamp(),
                        selection.maxTimestamp());
    }
}
