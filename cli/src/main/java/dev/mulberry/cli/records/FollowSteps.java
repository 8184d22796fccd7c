package dev.mulberry.cli.records;

import dev.mulberry.cli.export.FollowedFile;
import dev.mulberry.cli.export.RangeSelector;
import dev.mulberry.cli.export.ShardDigest;
import dev.mulberry.client.Session;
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

/** The steps that the loops of {@code history export --follow} and {@code trades export --follow} share. */
final class FollowSteps {
    static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private FollowSteps() {}

    /** Checks that {@code file} came from this history or, if it is new, records the digests for that check. */
    static void prepareFile(Session session, FollowedFile file, Path path, Consumer<String> notes)
            throws IOException, InterruptedException {
        verifyHistory(session, file, path, notes);
        if (file.getDigests().isEmpty()) {
            updateDigests(
                    session,
                    file,
                    IntStream.range(0, session.getLogon().shardCount()).boxed().toList(),
                    notes);
            file.writeCheckpoint();
        }
    }

    /** A digest that retention has passed cannot be checked. If it has passed the token too, the subscription fails. */
    static void verifyHistory(Session session, FollowedFile file, Path path, Consumer<String> notes)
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

    static void updateDigests(Session session, FollowedFile file, List<Integer> shards, Consumer<String> notes)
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

    static <T> T repeatUntilAvailable(Read<T> read, Consumer<String> notes) throws InterruptedException {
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

    interface Read<T> {
        T run() throws ExecutionException, InterruptedException;
    }
}
