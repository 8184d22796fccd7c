package dev.mulberry.cli;

import dev.mulberry.cli.export.FollowedFile;
import dev.mulberry.cli.export.RangeSelector;
import dev.mulberry.cli.export.RowFormatter;
import dev.mulberry.cli.export.ShardDigest;
import dev.mulberry.cli.export.ShardRange;
import dev.mulberry.client.Session;
import dev.mulberry.client.history.EventFilter;
import dev.mulberry.client.history.EventSubscription;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistoryBatch;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code history export --follow}, and the loop that copies a subscription into its file. */
final class FollowOptions {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    @Option(
            names = "--follow",
            required = true,
            description =
                    "Append each event once it is stable, until interrupted. The same command continues the file.")
    boolean enabled;

    @Option(
            names = "--internal-events",
            description = "With --follow: include acknowledgements, quota moves and votes.")
    private boolean internalEvents;

    @Option(
            names = "--token",
            paramLabel = "TOKEN|now",
            description = "With --follow: where a new file starts. Default: the first event.")
    private @Nullable String startToken;

    private @Nullable RowFormatter formatter;

    /** Returns where a new file starts without {@code --after}. */
    EventToken findStart(Session session) {
        if (startToken == null) {
            return EventToken.ofBeginning(session.getLogon().shardCount());
        }
        return startToken.equals("now") ? session.getCurrentEventToken().join() : EventToken.parse(startToken);
    }

    /** Returns the end of {@code previous}, which is an export or a followed file. */
    EventToken findEnd(Session session, Path previous, Consumer<String> notes)
            throws IOException, InterruptedException {
        if (startToken != null) {
            throw new IllegalArgumentException("--token cannot be combined with --after");
        }
        if (!FollowedFile.hasCheckpoint(previous)) {
            return new EventToken(ExportCommand.readVerifiedRanges(session, previous).stream()
                    .map(ShardRange::through)
                    .toList());
        }
        try (FollowedFile file = FollowedFile.openForReading(previous, formatSelection(session), findStart(session))) {
            verifyHistory(session, file, previous, notes);
            return file.getToken();
        }
    }

    /** Returns only by an exception. */
    void followHistory(Session session, Path outputFile, EventToken start, Consumer<String> notes)
            throws IOException, InterruptedException {
        try (FollowedFile file = FollowedFile.open(outputFile, formatSelection(session), start);
                EventSubscription subscription = session.subscribeToEvents(file.getToken(), getFilter())) {
            verifyHistory(session, file, outputFile, notes);
            if (file.getDigests().isEmpty()) {
                updateDigests(
                        session,
                        file,
                        IntStream.range(0, session.getLogon().shardCount())
                                .boxed()
                                .toList(),
                        notes);
                file.writeCheckpoint();
            }
            while (true) {
                HistoryBatch batch =
                        repeatUntilAvailable(() -> subscription.nextBatch().get(), notes);
                updateDigests(session, file, file.listShardsDueForDigest(batch), notes);
                while (!tryAppendBatch(session, file, batch, notes)) {
                    Thread.sleep(RETRY_INTERVAL);
                }
            }
        }
    }

    /** Returns false if the batch names an instrument or account that was created after the names were read. */
    private boolean tryAppendBatch(Session session, FollowedFile file, HistoryBatch batch, Consumer<String> notes)
            throws IOException, InterruptedException {
        if (formatter == null) {
            formatter = repeatUntilAvailable(() -> ExportCommand.createFormatter(session), notes);
        }
        try {
            file.appendBatch(batch, formatter);
            return true;
        } catch (RowFormatter.UnknownIdException e) {
            formatter = null;
            return false;
        }
    }

    /** A digest that retention has passed cannot be checked. If it has passed the token too, the subscription fails. */
    private static void verifyHistory(Session session, FollowedFile file, Path path, Consumer<String> notes)
            throws InterruptedException {
        for (ShardDigest digest : file.getDigests()) {
            repeatUntilAvailable(
                    () -> {
                        try {
                            digest.requireSameHistory(session::getDigest, path);
                        } catch (CompletionException e) {
                            if (!(e.getCause() instanceof MulberryException failure
                                    && failure.getReason() == Reason.HISTORY_EXPIRED)) {
                                throw e;
                            }
                        }
                        return digest;
                    },
                    notes);
        }
    }

    private static void updateDigests(Session session, FollowedFile file, List<Integer> shards, Consumer<String> notes)
            throws InterruptedException {
        repeatUntilAvailable(
                        () -> {
                            List<CompletableFuture<HistoryDigest>> answers = shards.stream()
                                    .map(shard -> session.getDigest(shard, RangeSelector.FRONTIER))
                                    .toList();
                            return answers.stream()
                                    .map(CompletableFuture::join)
                                    .map(ShardDigest::of)
                                    .toList();
                        },
                        notes)
                .forEach(file::putDigest);
    }

    private String formatSelection(Session session) {
        return session.getLogon().accountId() + ":" + getFilter();
    }

    private EventFilter getFilter() {
        return internalEvents ? EventFilter.ALL : EventFilter.BUSINESS;
    }

    private static <T> T repeatUntilAvailable(Read<T> read, Consumer<String> notes) throws InterruptedException {
        while (true) {
            try {
                return read.run();
            } catch (ExecutionException | CompletionException e) {
                if (!(e.getCause() instanceof MulberryException failure && Protocol.isTransient(failure.getReason()))) {
                    throw new CompletionException(e);
                }
                notes.accept("Waiting for the venue: " + failure.getMessage());
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    private interface Read<T> {
        T run() throws ExecutionException, InterruptedException;
    }
}
