package dev.mulberry.cli.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Reason;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstPageCheckTest {
    private volatile boolean archived;

    /**
     * The state changes with the read: retention runs just before it, or a replica that has not archived leads after
     * it.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportFailsIfItsFirstPageMaySkipArchivedEvents(boolean archivedAtStart, @TempDir Path directory) {
        archived = archivedAtStart;
        Cursor end = new Cursor(9, 0, 0);
        List<ShardRange> ranges = List.of(new ShardRange(0, 1, Cursor.START, end, 9, 42));
        HistoryExporter exporter = new HistoryExporter(
                RangeSelector.checkFirstPages(
                        _ -> {
                            archived = !archivedAtStart;
                            return CompletableFuture.completedFuture(new HistoryPage(List.of(), end, 9, true));
                        },
                        (shard, timestamp) -> archived
                                ? CompletableFuture.failedFuture(
                                        new MulberryException(Reason.HISTORY_EXPIRED, "archived"))
                                : CompletableFuture.completedFuture(
                                        new HistoryDigest(shard, timestamp, Cursor.START, 0, end)),
                        ranges,
                        () -> {
                            throw new IllegalStateException("the oldest events are archived");
                        }),
                new RowFormatter(List.of(), List.of()));

        assertThatThrownBy(() -> exporter.exportHistory(ranges, directory.resolve("all.csv")))
                .hasMessageContaining("the oldest events are archived");
        assertThat(directory).isEmptyDirectory();
    }
}
