package dev.mulberry.cli.records;

import dev.mulberry.cli.export.FollowedFile;
import dev.mulberry.cli.export.RowFormatter;
import dev.mulberry.cli.export.ShardRange;
import dev.mulberry.client.Session;
import dev.mulberry.client.history.EventFilter;
import dev.mulberry.client.history.EventSubscription;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistoryBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code history export --follow}, and the loop that copies a subscription into its file. */
final class FollowOptions {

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
            FollowSteps.verifyHistory(session, file, previous, notes);
            return file.getToken();
        }
    }

    /** Returns only by an exception. */
    void followHistory(Session session, Path outputFile, EventToken start, Consumer<String> notes)
            throws IOException, InterruptedException {
        try (FollowedFile file = FollowedFile.open(outputFile, formatSelection(session), start);
                EventSubscription subscription = session.subscribeToEvents(file.getToken(), getFilter())) {
            FollowSteps.prepareFile(session, file, outputFile, notes);
            while (true) {
                HistoryBatch batch = FollowSteps.repeatUntilAvailable(
                        () -> subscription.nextBatch().get(), notes);
                FollowSteps.updateDigests(session, file, file.listShardsDueForDigest(batch.token()), notes);
                while (!tryAppendBatch(session, file, batch, notes)) {
                    Thread.sleep(FollowSteps.RETRY_INTERVAL);
                }
            }
        }
    }

    /** Returns false if the batch names an instrument or account that was created after the names were read. */
    private boolean tryAppendBatch(Session session, FollowedFile file, HistoryBatch batch, Consumer<String> notes)
            throws IOException, InterruptedException {
        if (formatter == null) {
            formatter = FollowSteps.repeatUntilAvailable(() -> ExportCommand.createFormatter(session), notes);
        }
        try {
            file.appendBatch(batch, formatter);
            return true;
        } catch (RowFormatter.UnknownIdException e) {
            formatter = null;
            return false;
        }
    }

    private String formatSelection(Session session) {
        return session.getLogon().accountId() + ":" + getFilter();
    }

    private EventFilter getFilter() {
        return internalEvents ? EventFilter.ALL : EventFilter.BUSINESS;
    }
}
