package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReferenceFilesTest {
    @Test
    void errorForARowWithAnotherSeparatorOmitsItsSecret(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("accounts.csv"), "account,role,secret\na-2;trader;password1\n");

        assertThatThrownBy(() -> ReferenceFiles.readAccounts(file, List.of(), _ -> {}))
                .hasMessageContainingAll("line 2", "role")
                .hasMessageNotContaining("password1");
    }

    @Test
    @ExpectedToFail("CsvRow quotes an invalid value, which is the secret if an earlier field is missing")
    void errorForARowWithAMissingFieldOmitsItsSecret(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("accounts.csv"), "account,role,secret\na-2,password1\n");

        assertThatThrownBy(() -> ReferenceFiles.readAccounts(file, List.of(), _ -> {}))
                .hasMessageContainingAll("line 2", "role")
                .hasMessageNotContaining("password1");
    }
}
