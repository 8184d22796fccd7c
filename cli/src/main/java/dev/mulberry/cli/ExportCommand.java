package dev.mulberry.cli;

import dev.mulberry.cli.export.HistoryExporter;
import dev.mulberry.cli.export.RowFormatter;
import dev.mulberry.cli.export.ShardRange;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Chooses each shard's range of the stable history, and exports it. */
@Command(
        name = "export",
        description = "Write the stable history to a file. Every site writes the same bytes for the same range.")
final class ExportCommand extends SessionCommand {
    /** The earliest time that a digest query can name, because 0 means the frontier. */
    private static final long FIRST_TIMESTAMP = 1;

    @Parameters(paramLabel = "FILE", description = "The file to create. Its name ends in .csv or .jsonl.")
    private Path outputFile = Path.of("");

    @Option(names = "--after", paramLabel = "EXPORT", description = "Start where an earlier export ended.")
    private @Nullable Path previousExport;

    @Option(
            names = "--through",
            paramLabel = "TIME",
            description = "Leave out events after this time, such as 2027-01-08T17:00:00Z.")
    private Instant throughTime = Instant.MAX;

    @Option(
            names = "--same-range-as",
            paramLabel = "EXPORT",
            description = "Export exactly the range of another export, to compare two sites.")
    private @Nullable Path referenceExport;

    @Override
    int runSession(Session session) throws IOException, InterruptedException {
        if (referenceExport != null && (previousExport != null || !throughTime.equals(Instant.MAX))) {
            throw new IllegalArgumentException("--same-range-as cannot be combined with --after or --through");
        }
        List<ShardRange> ranges = selectRanges(session);
        if (ranges.stream()
                .filter(range -> range.throughTimestamp() >= FIRST_TIMESTAMP)
                .anyMatch(range -> range.after().equals(Cursor.START) && hasArchivedEvents(session, range.shard()))) {
            printNote(
                    "Retention has archived the oldest events, so this export starts later and cannot be audited. Use --after to continue a series of exports.");
        }
        // The names are read after the ranges, so that they include everything that the events mention.
        List<String> symbols = session.listInstruments().join().stream()
                .map(Instrument::symbol)
                .toList();
        List<String> accountNames = session.getLogon().role() == AccountRole.OPERATOR
                ? AccountsCommand.listAccounts(session).stream()
                        .map(account -> account.name())
                        .toList()
                : List.of();
        long eventCount = new HistoryExporter(session::getHistory, new RowFormatter(symbols, accountNames))
                .exportHistory(ranges, outputFile);
        Table result = new Table("file", "events", "bytes");
        result.addRow(outputFile.toString(), eventCount, Files.size(outputFile));
        printTable(result);
        return ExitCode.OK;
    }

    private List<ShardRange> selectRanges(Session session) throws IOException {
        if (referenceExport != null) {
            return readVerifiedRanges(session, referenceExport);
        }
        List<ShardRange> previous = previousExport == null ? List.of() : readVerifiedRanges(session, previousExport);
        int shardCount = session.getLogon().shardCount();
        List<ShardRange> ranges = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            long minTimestamp = previous.isEmpty() ? 0 : previous.get(shard).throughTimestamp();
            long maxTimestamp = Math.max(minTimestamp, ShardRange.toTimestamp(throughTime));
            HistoryDigest end = session.getDigest(shard, 0).join();
            if (end.throughTimestamp() > maxTimestamp) {
                end = session.getDigest(shard, Math.max(FIRST_TIMESTAMP, maxTimestamp))
                        .join();
            }
            Cursor after =
                    previous.isEmpty() ? Cursor.START : previous.get(shard).through();
            ranges.add(new ShardRange(shard, shardCount, after, end.cursor(), end.throughTimestamp(), end.digest()));
        }
        return ranges;
    }

    private static boolean hasArchivedEvents(Session session, int shard) {
        try {
            session.getDigest(shard, FIRST_TIMESTAMP).join();
            return false;
        } catch (CompletionException e) {
            if (e.getCause() instanceof MulberryException failure && failure.getReason() == Reason.HISTORY_EXPIRED) {
                return true;
            }
            throw e;
        }
    }

    /** Reads the ranges of an export, and checks that this site has the same history up to their ends. */
    private static List<ShardRange> readVerifiedRanges(Session session, Path export) throws IOException {
        List<ShardRange> ranges = ShardRange.readRanges(export);
        for (ShardRange range : ranges) {
            if (range.shardCount() != session.getLogon().shardCount()
                    || (range.throughTimestamp() != 0
                            && session.getDigest(range.shard(), range.throughTimestamp())
                                            .join()
                                            .digest()
                                    != range.digest())) {
                throw new IllegalArgumentException(export + " does not match this site's history of shard "
                        + range.shard() + "; is it from another cluster?");
            }
        }
        return ranges;
    }
}
