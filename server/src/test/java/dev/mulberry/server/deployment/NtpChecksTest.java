package dev.mulberry.server.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.clock.TimeSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NtpChecksTest {
    private record FrozenClocks(long getWallNanos, long getMonotonicNanos) implements TimeSource {}

    @ParameterizedTest
    @CsvSource({
        "3, 0, 1, 2, OK, -1.00 ms +/- 2.00 ms from reference time",
        "1, 0, 0, 2, ERROR, UDP port 123",
        "3, 0, 50, 2, ERROR, no majority of them agrees",
        "3, 0, 0, 10000, ERROR, root dispersion",
        "3, 400, 0, 2, WARNING, synchronize the clock",
        "3, 499, 0, 2, ERROR, synchronize the clock"
    })
    void reportsAnErrorIfANodeCouldNotStamp(
            int answerCount,
            long offsetMillis,
            long spacingMillis,
            long uncertaintyMillis,
            Finding.Severity expectedSeverity,
            String expectedText) {
        NtpSamples samples = new NtpSamples(3);
        for (int index = 0; index < answerCount; index++) {
            samples.recordSample(
                    index,
                    new TimeEstimate(
                            0, (offsetMillis + index * spacingMillis) * 1_000_000, uncertaintyMillis * 1_000_000));
        }

        Finding finding =
                NtpChecks.checkSamples(samples, new FrozenClocks(0, 0)).getLast();

        assertThat(finding.severity()).isEqualTo(expectedSeverity);
        assertThat(finding.message()).contains(expectedText);
    }
}
