package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

class OptionValueTest {
    @ParameterizedTest
    @CsvSource({"99.875, 99.875", "99-16, 99.5", "99-16+, 99.515625", "99-162, 99.5078125", "100-317, 100.99609375"})
    void parsesAPrice(String text, BigDecimal expectedPrice) {
        assertThat((BigDecimal) parseOption("order X --side buy --quantity 1", "--price", text))
                .isEqualByComparingTo(expectedPrice);
        assertThat((BigDecimal) parseOption("amend X 1", "--price", text)).isEqualByComparingTo(expectedPrice);
    }

    @ParameterizedTest
    @ValueSource(strings = {"99-5", "99-32", "99-168", "99-162+", "99,5", "par"})
    void refusesAnInvalidOrAmbiguousPrice(String text) {
        assertThatThrownBy(() -> parseOption("amend X 1", "--price", text))
                .hasMessageContainingAll("'" + text + "' is not a price", "99-05");
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-09, 2027-01-09T00:00:00Z",
        "2027-01-09T09:30Z, 2027-01-09T09:30:00Z",
        "2027-01-09 09:30:01.5-05:00, 2027-01-09T14:30:01.500Z",
        "2027-01-09T24:00:00Z, 2027-01-10T00:00:00Z"
    })
    void parsesALowerTimeBound(String text, Instant expectedTime) {
        assertThat(parseOption("changes", "--since", text)).isEqualTo(expectedTime);
    }

    @ParameterizedTest
    @CsvSource({
        "changes, --since, 01/09/2027",
        "changes, --since, 2027-02-30",
        "changes, --since, 2027-01-09T09:30:00",
        "history export a.csv, --through, 2027-01-09"
    })
    void refusesAnInvalidOrAmbiguousTime(String command, String option, String text) {
        assertThatThrownBy(() -> parseOption(command, option, text))
                .hasMessageContainingAll("'" + text + "'", "2027-01-08T17:00Z");
    }

    @Test
    void noOptionOfAnyCommandReportsAJavaException() {
        List<String> messages = new ArrayList<>();
        for (CommandLine command :
                listCommands(MulberryCommand.createCommandLine()).toList()) {
            for (OptionSpec option : command.getCommandSpec().options()) {
                try {
                    command.parseArgs(option.longestName() + "=?");
                } catch (ParameterException e) {
                    messages.add(e.getMessage());
                }
            }
        }

        assertThat(messages)
                .anyMatch(message -> message.contains("currency code"))
                .noneMatch(message -> message.contains("Exception") || message.contains("java."));
    }

    @ParameterizedTest
    @ValueSource(strings = {"doctor --name a1 --config", "status --config", "check"})
    void aMissingFileIsReportedWithoutAJavaException(String command, @TempDir Path directory) {
        StringWriter errors = new StringWriter();
        String missingPath = directory.resolve("missing").toString();

        int exitCode = MulberryCommand.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute(appendArguments(command, missingPath));

        assertThat(exitCode).isNotZero();
        assertThat(errors.toString()).contains(missingPath).doesNotContain("Exception", "Usage:");
    }

    private static Stream<CommandLine> listCommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(OptionValueTest::listCommands));
    }

    private static Object parseOption(String command, String option, String text) {
        ParseResult result = MulberryCommand.createCommandLine().parseArgs(appendArguments(command, option, text));
        while (result.hasSubcommand()) {
            result = result.subcommand();
        }
        return result.matchedOption(option).getValue();
    }

    private static String[] appendArguments(String command, String... arguments) {
        return Stream.concat(Stream.of(command.split(" ")), Stream.of(arguments))
                .toArray(String[]::new);
    }
}
