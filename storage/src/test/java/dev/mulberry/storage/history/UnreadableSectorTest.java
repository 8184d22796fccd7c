package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryFixture.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableSectorTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readErrorLeavesAGapThatAPeerCanFill(boolean restarts) throws IOException {
        MemoryFileSystem intact = new MemoryFileSystem();
        new HistoryFixture(intact, 0).appendAndSync(300);
        for (String path : intact.listPaths("history/0-0/0")) {
            for (int position = 0; position < intact.getContents(path).length; position += 61) {
                MemoryFileSystem disk = intact.copy();
                HistoryFixture run = new HistoryFixture(disk, 300);
                disk.failReadsAt(path, position);
                if (restarts) {
                    run = new HistoryFixture(disk, 300);
                }
                // A read without keys skips the filters, which only a start verifies.
                boolean hasFailedRead = run.readAllEvents().size() < 300;

                assertThat(run.log.getGaps())
                        .as("%s at %d", path, position)
                        .hasSize(restarts || hasFailedRead ? 1 : 0)
                        .allSatisfy(gap -> assertThat(
                                        gap.last().index() - gap.previous().index())
                                .as("events of the blocks that share one sector")
                                .isLessThan(60));
                run.fillGaps();
                assertThat((hasFailedRead ? new HistoryFixture(disk, 300) : run).readAllEvents())
                        .isEqualTo(EVENTS.subList(0, 300));
            }
        }
    }
}
