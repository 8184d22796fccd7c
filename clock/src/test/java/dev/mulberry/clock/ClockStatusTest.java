package dev.mulberry.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockStatusTest {
    @ParameterizedTest
    @CsvSource({
        "NONE, 0, 0, no reference time, false",
        "NTP, 0, 10000, NTP servers are imprecise, false",
        "HOLDOVER, 20, 490, unreachable, false",
        "TWO_SITES, 300, 335, clocks are far apart, false",
        "NTP, -2000, 1, its clock is -2000 ms off, true"
    })
    void blamesTheClockOnlyIfItIsCertainlyOff(
            ReferenceSource source,
            long offsetMillis,
            long uncertaintyMillis,
            String expectedText,
            boolean isClockOff) {
        String text = new ClockStatus(source, offsetMillis * 1_000_000, uncertaintyMillis * 1_000_000, false)
                .describeFailure();

        assertThat(text).contains(expectedText);
        assertThat(text.contains("Correct the clock")).isEqualTo(isClockOff);
    }
}
