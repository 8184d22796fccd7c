package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceFilesTest {
    @Test
    void errorForARowWithAnotherSeparatorOmitsItsSecret(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("accounts.csv"), "account,role,secret\na-2;trader;password1\n");

        assertThatThrownBy(() -> ReferenceFiles.readAccounts(file, List.of(), _ -> {}))
                .hasMessageContainingAll("line 2", "role")
                .hasMessageNotContaining("password1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            account,role,secret              | a-2,password1        | role
            account,role,secret              | a-2,trader;password1 | role
            account,role,max_quantity,secret | a-2,trader,password1 | max_quantity
            role,account,secret              | trader,a-2;password1 | account
            """)
    void errorForARowWithAMissingFieldOmitsItsSecret(String header, String row, String column, @TempDir Path directory)
            throws IOException {
        Path file = Files.writeString(directory.resolve("accounts.csv"), header + "\n" + row + "\n");

        assertThatThrownBy(() -> ReferenceFiles.readAccounts(file, List.of(), _ -> {}))
                .hasMessageContaining("line 2: " + column + " ")
                .hasMessageNotContaining("password1")
                .rootCause()
                .hasMessageNotContaining("password1");
    }
}
