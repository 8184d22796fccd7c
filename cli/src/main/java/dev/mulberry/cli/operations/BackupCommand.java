package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.export.RangeSelector;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.BackupVerifier;
import dev.mulberry.node.backup.BackupWriter;
import dev.mulberry.node.backup.Manifest;
import dev.mulberry.node.control.ChangeHistory;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.RawLogPage;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Copies the stable history and the control changes of a running venue. */
@Command(
        name = "backup",
        description = "Add the history and reference data since the last backup to a directory.",
        subcommands = BackupCommand.VerifyCommand.class)
public final class BackupCommand extends SessionCommand {
    /** Each has one page in flight, which bounds the load on the site. */
    private static final int CONCURRENT_SHARD_COUNT = 4;

    @Parameters(arity = "0..1", paramLabel = "DIR", description = "A new directory, or one with an earlier backup.")
    private @Nullable Path directory;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for the latest events to become stable. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 10;

    @Option(names = "--partial", description = "Copy what is stable now, as while a site is unreachable.")
    private boolean partial;

    @Option(
            names = "--unstable",
            description = "Copy every event that the site has committed, for a restore from the last surviving site.")
    private boolean unstable;

    @Override
    protected int runSession(Session session) throws IOException, InterruptedException {
        if (directory == null) {
            throw new ParameterException(getSpec().commandLine(), "Missing required parameter: 'DIR'");
        }
        if (session.getLogon().role() != AccountRole.OPERATOR) {
            throw new IllegalArgumentException("only an operator can take a backup, which holds the hashes of secrets");
        }
        BackupWriter.Source source = createSource(session);
        source.requireSupport();
        prepareDirectory(directory);
        try (var _ = BackupFiles.lockBackup(directory)) {
            BackupDirectory backup = BackupFiles.openBackup(directory);
            long earlierEventCount = backup.getManifests().isEmpty()
                    ? 0
                    : backup.getLastManifest().countEvents();
            int siteCount = session.getLogon().siteCount();
            Manifest manifest = new BackupWriter(backup, source, siteCount)
                    .writeIncrement(selectCuts(session), BackupFiles.createExecutor(CONCURRENT_SHARD_COUNT));
            Table table = new Table("increment", "new_events", "events", "control_changes", "last_event_time");
            table.addRow(
                    backup.getManifests().size(),
                    manifest.countEvents() - earlierEventCount,
                    manifest.countEvents(),
                    manifest.changeCount(),
                    BackupFiles.formatLastEventTime(manifest));
            printTable(table);
        }
        return ExitCode.OK;
    }

    private static void prepareDirectory(Path directory) throws IOException {
        if (Files.isDirectory(directory)
                && !Files.exists(directory.resolve(BackupFiles.LOCK_FILE_NAME))
                && BackupFiles.openBackup(directory).getManifests().isEmpty()) {
            try (Stream<Path> entries = Files.list(directory)) {
                if (entries.anyMatch(entry -> !entry.endsWith("lost+found"))) {
                    throw new IllegalArgumentException(directory + " is neither empty nor a backup");
                }
            }
        }
        DurableFiles.createPrivateDirectory(directory);
    }

    private List<BackupWriter.Cut> selectCuts(Session session) throws InterruptedException {
        RangeSelector selector = new RangeSelector(
                session::getDigest,
                session::getHistory,
                session.getLogon().shardCount(),
                Duration.ofSeconds(waitSeconds));
        List<HistoryDigest> ends = partial || unstable
                ? selector.findPartialEnds(Long.MAX_VALUE)
                : selector.waitUntilCommittedEventsAreStable();
        return ends.stream()
                .map(end -> BackupWriter.Cut.ofPositions(
                        end.throughTimestamp(),
                        end.digest(),
                        (unstable ? end.liveCursor() : end.cursor())::getPosition))
                .toList();
    }

    private static BackupWriter.Source createSource(Session session) {
        return new BackupWriter.Source() {
            @Override
            public RawLogPage readLog(int shard, int origin, long fromIndex, long toIndex) {
                return session.readLog(shard, origin, fromIndex, toIndex).join();
            }

            @Override
            public String exportChanges(String firstIndex) {
                return session.runOperatorCommand(ChangeHistory.EXPORT_COMMAND, firstIndex)
                        .join();
            }
        };
    }

    @Command(name = "verify", description = "Check every file of a backup, and replay it. Needs no cluster.")
    static final class VerifyCommand implements Callable<Integer> {
        @Spec
        private CommandSpec spec = CommandSpec.create();

        @Parameters(paramLabel = "DIR", description = "The backup.")
        private Path directory = Path.of("");

        @Override
        public Integer call() throws IOException {
            BackupDirectory backup = BackupFiles.openBackup(directory);
            BackupVerifier.Summary summary = BackupVerifier.verifyBackup(backup, BackupFiles.createReplayExecutor());
            spec.commandLine()
                    .getOut()
                    .printf(
                            Locale.ROOT,
                            "The backup is intact: %,d events in %d increments through %s, with %,d fills, %,d open postings,"
                                    + " %,d instruments and %,d accounts.%n",
                            summary.eventCount(),
                            backup.getManifests().size(),
                            BackupFiles.formatLastEventTime(backup.getLastManifest()),
                            summary.fillCount(),
                            summary.postingCount(),
                            summary.instrumentCount(),
                            summary.accountCount());
            return ExitCode.OK;
        }
    }
}
