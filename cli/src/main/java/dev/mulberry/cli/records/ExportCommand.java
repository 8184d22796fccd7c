package dev.mulberry.cli.records;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.export.FollowedFile;
import dev.mulberry.cli.export.HistoryExporter;
import dev.mulberry.cli.export.RangeSelector;
import dev.mulberry.cli.export.RowFormatter;
import dev.mulberry.cli.export.ShardDigest;
import dev.mulberry.cli.export.ShardRange;
import dev.mulberry.cli.venue.AccountsCommand;
import dev.mulberry.client.Session;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.node.control.AccountRow;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Instrument;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Chooses each shard's range of the stable history, and exports it. */
@Command(
        name = "export",
        description = "Write the stable history to a file. Every site writes the same bytes for the same range.")
final class ExportCommand extends SessionCommand {
    @Parameters(paramLabel = "FILE", description = "The file to create. Its name ends in .csv or .jsonl.")
    private Path outputFile = Path.of("");

    @Option(names = "--after", paramLabel = "EXPORT", description = "Start where an earlier export ended.")
    private @Nullable Path previousExport;

    @Option(
            names = "--through",
            paramLabel = "TIME",
            description = "Export every event up to this time, such as 2027-01-08T17:00:00Z, and no later one.")
    private @Nullable Instant throughTime;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for the events to become stable. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 10;

    @Option(
            names = "--partial",
            description =
                    "Export what is stable and retained now, instead of waiting or failing. A later --after has the rest.")
    private boolean partial;

    @Option(
            names = "--same-range-as",
            paramLabel = "EXPORT",
            description = "Export exactly the range of another export, to compare two sites.")
    private @Nullable Path referenceExport;

    @ArgGroup(exclusive = false)
    private @Nullable FollowOptions follow;

    private final AtomicBoolean startsLate = new AtomicBoolean();

    @Override
    protected int runSession(Session session) throws IOException, InterruptedException {
        if (follow != null) {
            followHistory(session, follow);
            return ExitCode.OK;
        }
        if (referenceExport != null && (previousExport != null || throughTime != null)) {
            throw new IllegalArgumentException("--same-range-as cannot be combined with --after or --through");
        }
        List<ShardRange> ranges = selectRanges(session);
        // The names are read after the ranges, so that they include everything that the events mention.
        long eventCount = new HistoryExporter(
                        RangeSelector.checkFirstPages(
                                session::getHistory, session::getDigest, ranges, this::onArchivedEvents),
                        createFormatter(session))
                .exportHistory(ranges, outputFile);
        Table result = new Table("file", "events", "bytes");
        result.addRow(outputFile.toString(), eventCount, Files.size(outputFile));
        printTable(result);
        return ExitCode.OK;
    }

    static RowFormatter createFormatter(Session session) {
        List<String> symbols = session.listInstruments().join().stream()
                .map(Instrument::symbol)
                .toList();
        List<String> accountNames =
                AccountRoles.readsAllAccounts(session.getLogon().role())
                        ? AccountsCommand.listAccounts(session).stream()
                                .map(AccountRow::name)
                                .toList()
                        : List.of();
        return new RowFormatter(symbols, accountNames);
    }

    private void followHistory(Session session, FollowOptions options) throws IOException, InterruptedException {
        if (referenceExport != null || throughTime != null || partial) {
            throw new IllegalArgumentException(
                    "--follow cannot be combined with --through, --partial or --same-range-as");
        }
        EventToken start = previousExport == null || FollowedFile.hasCheckpoint(outputFile)
                ? options.findStart(session)
                : options.findEnd(session, previousExport, this::printNote);
        options.followHistory(session, outputFile, start, this::printNote);
    }

    private List<ShardRange> selectRanges(Session session) throws IOException, InterruptedException {
        if (referenceExport != null) {
            return readVerifiedRanges(session, referenceExport);
        }
        List<ShardRange> previous = previousExport == null ? List.of() : readVerifiedRanges(session, previousExport);
        List<HistoryDigest> ends = selectEnds(session);
        List<ShardRange> ranges = new ArrayList<>();
        for (HistoryDigest end : ends) {
            Cursor after = previous.isEmpty()
                    ? Cursor.START
                    : previous.get(end.shard()).through();
            if (!end.cursor().covers(after)) {
                throw new IllegalArgumentException(
                        previousExport + " already holds events of shard " + end.shard() + " after "
                                + Instant.EPOCH.plusNanos(end.throughTimestamp()) + ", where this export would end");
            }
            ranges.add(new ShardRange(
                    end.shard(), ends.size(), after, end.cursor(), end.throughTimestamp(), end.digest()));
        }
        return ranges;
    }

    private List<HistoryDigest> selectEnds(Session session) throws InterruptedException {
        RangeSelector selector = new RangeSelector(
                session::getDigest,
                session::getHistory,
                session.getLogon().shardCount(),
                Duration.ofSeconds(waitSeconds));
        long timestamp = throughTime == null
                ? Long.MAX_VALUE
                : Math.max(RangeSelector.FIRST_TIMESTAMP, ShardRange.toTimestamp(throughTime));
        if (partial) {
            return selector.findPartialEnds(timestamp);
        }
        if (throughTime == null) {
            return selector.waitUntilCommittedEventsAreStable();
        }
        if (throughTime.isAfter(Instant.now().plusSeconds(waitSeconds))) {
            throw new IllegalArgumentException("--through " + throughTime
                    + " is in the future; export after that time, or give --partial to stop at the frontier");
        }
        return selector.waitUntilStableThrough(timestamp);
    }

    private void onArchivedEvents() {
        if (!partial) {
            throw new IllegalStateException(
                    "retention has archived the oldest events. Give --after to continue a series of exports, or --partial to start at the oldest retained event");
        }
        if (!startsLate.getAndSet(true)) {
            printNote("Retention has archived the oldest events, so this export starts later and cannot be audited.");
        }
    }

    /** Reads the ranges of an export, and checks that this site has the same history up to their ends. */
    static List<ShardRange> readVerifiedRanges(Session session, Path export) throws IOException {
        List<ShardRange> ranges = ShardRange.readRanges(export);
        for (ShardRange range : ranges) {
            if (range.shardCount() != session.getLogon().shardCount()) {
                throw new IllegalArgumentException(
                        export + " has " + range.shardCount() + " shards, but this venue has "
                                + session.getLogon().shardCount() + "; is it from another cluster?");
            }
            new ShardDigest(range.shard(), range.throughTimestamp(), range.digest())
                    .requireSameHistory(session::getDigest, export);
        }
        return ranges;
    }
}
