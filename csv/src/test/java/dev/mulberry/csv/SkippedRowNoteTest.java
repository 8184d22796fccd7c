package dev.mulberry.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkippedRowNoteTest {
    @ParameterizedTest
    @ValueSource(strings = {"a-2;trader;password1", "a-2\ttrader\tpassword1", "a-2 trader password1", "password1"})
    void noteOmitsTheSecretOfARowThatReadsAsOneValue(String row, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("accounts.csv"), row + "\naccount,role,secret\nb-1,trader,\n");

        assertThat(CsvFile.readRows(file, List.of("account", "role"), List.of("secret"), List.of(), _ -> {}))
                .singleElement()
                .asString()
                .contains("line 1: skipped")
                .doesNotContain("password1");
    }
}
