package dev.mulberry.cli.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistoryBatch;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.protocol.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"csv", "jsonl"})
class FollowedFileTest {
    private static final RowFormatter FORMATTER = new RowFormatter(List.of("BOND"), List.of());
    private static final EventToken BEGINNING = EventToken.ofBeginning(2);

    private final Path file;

    FollowedFileTest(String extension, @TempDir Path directory) {
        file = directory.resolve("events." + extension);
    }

    @Test
    void continuesAfterTheLastCompleteRowWhereverTheFileWasCut() throws IOException {
        HistoryBatch batch = createBatch(1, 3);
        int headerLength;
        try (FollowedFile followed = FollowedFile.open(file, "all", BEGINNING)) {
            headerLength = (int) Files.size(file);
            Files.copy(getCheckpointFile(), file.resolveSibling("saved"));
            followed.appendBatch(batch, FORMATTER);
        }
        byte[] expected = Files.readAllBytes(file);

        for (int length = expected.length; length >= headerLength; length -= 41) {
            Files.write(file, Arrays.copyOf(expected, length));
            Files.copy(file.resolveSibling("saved"), getCheckpointFile(), StandardCopyOption.REPLACE_EXISTING);
            try (FollowedFile followed = FollowedFile.open(file, "all", BEGINNING)) {
                long keptCount = LogPosition.getIndex(
                        followed.getToken().cursors().get(1).b());
                assertThat(keptCount).isEqualTo(3L * (length - headerLength) / (expected.length - headerLength));
                followed.appendBatch(createBatch(keptCount + 1, 3), FORMATTER);
            }
            assertThat(file).hasBinaryContent(expected);
        }
    }

    @Test
    void refusesAnotherSelectionAndAFileWithoutACheckpoint() throws IOException {
        try (FollowedFile followed = FollowedFile.open(file, "all", BEGINNING)) {
            followed.appendBatch(createBatch(1, 1), FORMATTER);
        }
        String expected = Files.readString(file);

        assertThatThrownBy(() -> FollowedFile.open(file, "business", BEGINNING))
                .hasMessageContaining("another --account");
        Files.delete(getCheckpointFile());
        assertThatThrownBy(() -> FollowedFile.open(file, "all", BEGINNING)).hasMessageContaining("name a new file");
        assertThat(file).content().isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void refusesAnotherFileBesideItsCheckpoint(int coveredRowCount) throws IOException {
        try (FollowedFile followed = FollowedFile.open(file, "all", BEGINNING)) {
            followed.appendBatch(createBatch(1, coveredRowCount), FORMATTER);
            followed.writeCheckpoint();
        }
        String expected = coveredRowCount == 0
                ? Files.readString(file) + "a line of another program\n"
                : Files.readString(file).replace("b2-1-1", "b2-1-7");
        Files.writeString(file, expected);

        assertThatThrownBy(() -> FollowedFile.open(file, "all", BEGINNING)).hasMessageContaining("name a new file");
        assertThat(file).content().isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"replaced", "moved", "truncated"})
    void failsInsteadOfWritingToAFileThatAnotherProgramHasChanged(String change) throws IOException {
        Path otherFile = file.resolveSibling("other");
        try (FollowedFile followed = FollowedFile.open(file, "all", BEGINNING)) {
            followed.appendBatch(createBatch(1, 1), FORMATTER);
            followed.writeCheckpoint();
            byte[] contents = Files.readAllBytes(file);
            switch (change) {
                case "replaced" -> Files.move(Files.write(otherFile, contents), file, StandardCopyOption.ATOMIC_MOVE);
                case "moved" -> Files.move(file, otherFile);
                default -> Files.write(file, new byte[0]);
            }

            assertThatThrownBy(() -> followed.appendBatch(createBatch(2, 2), FORMATTER))
                    .hasMessageContaining("another program");
            assertThatThrownBy(followed::writeCheckpoint).hasMessageContaining("another program");
            Files.write(file, contents);
        }

        try (FollowedFile followed = FollowedFile.open(file, "all", BEGINNING)) {
            assertThat(followed.getToken()).isEqualTo(createBatch(1, 1).token());
        }
    }

    @Test
    void anExportOfTradesDoesNotTakeTheNameOfAFollowedFile() throws IOException {
        FollowedFile.open(file, "all", BEGINNING).close();
        Files.delete(file);

        assertThatThrownBy(() -> new TradeFile(file).writeTrades(() -> null)).hasMessageContaining(".token");
        assertThat(file).doesNotExist();
    }

    @Test
    void refusesADamagedToken() {
        String token = BEGINNING.toString();

        assertThatThrownBy(() -> EventToken.parse(token.substring(0, 9) + "B" + token.substring(10)))
                .hasMessageContaining("damaged");
        assertThatThrownBy(() -> EventToken.parse("?")).hasMessageContaining("not an event token");
    }

    private Path getCheckpointFile() {
        return Path.of(file + ".token");
    }

    private static HistoryBatch createBatch(long firstIndex, long lastIndex) {
        List<HistoryPage.Event> events = LongStream.rangeClosed(firstIndex, lastIndex)
                .mapToObj(index -> new HistoryPage.Event(
                        new EventId(1, 1, LogPosition.pack(2, index)), index, "FILL", "{\"instrument_id\":0}"))
                .toList();
        return new HistoryBatch(events, BEGINNING.withEvent(new EventId(1, 1, LogPosition.pack(2, lastIndex))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a0-0-3,BUSTED,b0-0-7\r\n", "{\"fill_id\":\"a0-0-3\",\"bust_id\":\"b0-0-7\"}\n"})
    void restartContinuesAfterTheEventOfABustRow(String row, @TempDir Path outputDirectory) throws IOException {
        Path file = outputDirectory.resolve(row.startsWith("{") ? "trades.jsonl" : "trades.csv");
        EventToken start = EventToken.ofBeginning(1);
        try (FollowedFile followed = FollowedFile.open(file, "trades", start, "")) {
            followed.appendText(row);
        }

        try (FollowedFile followed = FollowedFile.open(file, "trades", start, "")) {
            assertThat(followed.getToken().cursors().getFirst().getPosition(1)).isEqualTo(7);
        }
    }

    @Test
    void fileOfAnEarlierReleaseContinuesWithItsOwnColumns(@TempDir Path outputDirectory) throws IOException {
        Path file = outputDirectory.resolve("earlier.csv");
        EventToken start = EventToken.ofBeginning(1);
        FollowedFile.open(file, "all", start, ExportFormat.CSV.formatHeader(CsvRowWriter.EARLIER_HISTORY_COLUMNS))
                .close();
        HistoryPage.Event event = new HistoryPage.Event(new EventId(0, 0, 1), 1, "FILL", "{\"limit_price\":1}");

        try (FollowedFile followed = FollowedFile.open(file, "all", start)) {
            followed.appendBatch(new HistoryBatch(List.of(event), start), new RowFormatter(List.of(), List.of()));
        }

        assertThat(Files.readAllLines(file))
                .hasSize(2)
                .allMatch(line -> line.split(",", -1).length == CsvRowWriter.EARLIER_HISTORY_COLUMNS.size());
    }
}
