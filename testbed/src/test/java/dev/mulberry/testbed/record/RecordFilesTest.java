package dev.mulberry.testbed.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.report.RunReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFilesTest {
    private final RecordBuilder venue = new RecordBuilder();

    @TempDir
    private Path directory;

    @BeforeEach
    void oversellAcrossSites() {
        Request posting = venue.postOffer(100, 0);
        for (int site = 0; site < 3; site++) {
            venue.addTrade(site, posting, 40);
        }
    }

    @Test
    void mergesTheRecordsOfAllGenerators() throws IOException {
        for (int generator = 0; generator < 3; generator++) {
            writeRecord(generator, 3);
        }
        JsonNode report = checkDirectory();
        assertThat(report.get("filled_quantity").asLong()).isEqualTo(120);
        assertThat(report.get("unanswered_count").asLong()).isZero();
        assertThat(report.get("violations_by_kind").toString()).isEqualTo("{\"OVERSELL\":1}");
    }

    @Test
    void rejectsMissingGeneratorsAndMixedRuns() throws IOException {
        assertThatIllegalArgumentException().isThrownBy(this::checkDirectory).withMessageContaining("--record");
        writeRecord(0, 2);
        assertThatIllegalArgumentException()
                .isThrownBy(this::checkDirectory)
                .withMessageContaining("each of 2 generators, found [1]");
        venue.advanceMillis(1);
        writeRecord(1, 2);
        assertThatIllegalArgumentException().isThrownBy(this::checkDirectory).withMessageContaining("different runs");
    }

    @Test
    void neverMisreadsADamagedFile() throws IOException {
        Path file = writeRecord(0, 1);
        JsonNode expected = checkDirectory();
        byte[] intact = Files.readAllBytes(file);
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 300; trial++) {
            byte[] damaged = intact.clone();
            int offset = random.nextInt(intact.length);
            damaged[offset] = (byte) random.nextInt();
            Files.write(file, random.nextBoolean() ? damaged : Arrays.copyOf(intact, offset));
            try {
                assertThat(checkDirectory()).isEqualTo(expected);
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageContaining("is damaged");
            }
        }
    }

    private Path writeRecord(int generatorIndex, int generatorCount) throws IOException {
        Path outputDirectory = Files.createDirectories(directory.resolve("machine-" + generatorIndex));
        try (RunRecord record = venue.buildRecord(generatorIndex, generatorCount)) {
            RecordFiles.writeRecord(record, outputDirectory);
        }
        return outputDirectory.resolve("record-" + (generatorIndex + 1) + ".zst");
    }

    private JsonNode checkDirectory() throws IOException {
        try (RunRecord record = RecordFiles.readRecord(List.of(directory))) {
            return new ObjectMapper()
                    .readTree(RunReport.create(record, /* keepFills= */ false).formatJson());
        }
    }
}
