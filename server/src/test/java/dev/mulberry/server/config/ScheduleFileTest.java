package dev.mulberry.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.protocol.TradingSchedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleFileTest {
    private static final Path EXAMPLE_FILE = Path.of("../docs/operating/schedule.toml");

    @TempDir
    Path directory;

    @Test
    void exampleIsRead() {
        TradingSchedule schedule = ScheduleFile.readSchedule(EXAMPLE_FILE);

        assertThat(schedule.preOpen()).isEqualTo(LocalTime.of(7, 30));
        assertThat(schedule.days()).isEqualTo(TradingSchedule.WEEKDAYS);
        assertThat(schedule.cancelPostings()).isTrue();
        assertThat(schedule.holidays()).hasSize(4).contains(LocalDate.of(2027, 1, 18));
        assertThat(schedule.earlyCloses()).containsEntry(LocalDate.of(2027, 11, 26), LocalTime.of(14, 0));
    }

    @Test
    void onlyTheZoneTheOpenAndTheCloseAreRequired() throws IOException {
        assertThat(readText("time_zone = 'UTC'\nopen = '08:00'\nclose = '17:00'"))
                .isEqualTo(TradingSchedule.ofWeekdays(
                        ZoneId.of("UTC"), LocalTime.of(8, 0), LocalTime.of(8, 0), LocalTime.of(17, 0)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "17:00"          | 17:00:00
            "17:00"          | "5:00 pm"
            "17:00"          | "5:00\u202fPM"
            "17:00"          | "5\u00a0p.m."
            "07:30"          | "7:30"
            2027-01-18       | "2027-01-18"
            "Mon"            | "monday"
            America/New_York | america/new_york
            """)
    void otherSpellingsGiveTheSameSchedule(String original, String replacement) throws IOException {
        assertThat(readText(Files.readString(EXAMPLE_FILE).replace(original, replacement)))
                .isEqualTo(ScheduleFile.readSchedule(EXAMPLE_FILE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            America/New_York  | EST                 | :2: time_zone is invalid: 'EST' is not a time zone name
            "17:00"           | "5:00"              | close 05:00 must be after open 08:00
            "17:00"           | "24:00"             | :5: close is invalid
            "07:30"           | "09:00"             | pre_open 09:00 must not be after open
            2027-01-18        | "01/02/2027"        | '01/02/2027' is not a date of the form YYYY-MM-DD
            "Mon"             | "T"                 | 'T' is not a day of the week
            holidays          | holiday             | :8: holiday is not a known key
            close =           | end =               | close is required
            2027-11-26 =      | 2027-11-25 =        | 2027-11-25 is in both
            2027-11-26 =      | 2027-11-27 =        | a SATURDAY, which is not in days
            2027-11-26 =      | days =              | put the other settings above
            "14:00"           | "18:00"             | must be between open 08:00 and close 17:00
            """)
    void invalidFileIsRefusedWithItsCause(String original, String replacement, String message) {
        assertThatThrownBy(() -> readText(Files.readString(EXAMPLE_FILE).replace(original, replacement)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(message);
    }

    private TradingSchedule readText(String text) throws IOException {
        return ScheduleFile.readSchedule(Files.writeString(directory.resolve("schedule.toml"), text));
    }
}
