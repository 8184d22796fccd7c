package dev.mulberry.cli;

import dev.mulberry.cli.export.FollowedFile;
import dev.mulberry.cli.export.RowFormatter;
import dev.mulberry.cli.export.ShardRange;
import dev.mulberry.client.Session;
import dev.mulberry.client.history.EventFilter;
import dev.mulberry.client.history.EventSubscription;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistoryBatch;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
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

    /** Returns where a new file starts, given the ranges of {@code --after}, if any. */
    EventToken findStart(Session session, List<ShardRange> previousRanges) {
        if (startToken == null) {
            return previousRanges.isEmpty()
                    ? EventToken.ofBeginning(session.getLogon().shardCount())
                    : new EventToken(
                            previousRanges.stream().map(ShardRange::through).toList());
        }
        if (!previousRanges.isEmpty()) {
            throw new IllegalArgumentException("--token cannot be combined with --after");
        }
        return startToken.equals("now") ? session.getCurrentEventToken().join() : EventToken.parse(startToken);
    }

    /** Returns only by an exception. */
    void followHistory(Session session, Path outputFile, EventToken start, Consumer<String> notes)
            throws IOException, InterruptedException {
        EventFilter filter = internalEvents ? EventFilter.ALL : EventFilter.BUSINESS;
        try (FollowedFile file =
                        FollowedFile.open(outputFile, session.getLogon().accountId() + ":" + filter, start);
                EventSubscription subscription = session.subscribeToEvents(file.getToken(), filter)) {
            RowFormatter formatter = null;
            while (true) {
                HistoryBatch batch =
                        repeatUntilAvailable(() -> subscription.nextBatch().get(), notes);
                while (true) {
                    formatter = formatter != null
                            ? formatter
                            : repeatUntilAvailable(() -> ExportCommand.createFormatter(session), notes);
                    try {
                        file.appendBatch(batch, formatter);
                        break;
                    } catch (RowFormatter.UnknownIdException e) {
                        formatter = null;
                        Thread.sleep(RETRY_INTERVAL);
                    }
                }
            }
        }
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
