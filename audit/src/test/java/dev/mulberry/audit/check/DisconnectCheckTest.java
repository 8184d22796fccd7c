package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DisconnectCheckTest extends CheckFixture {
    @Test
    void acceptsUnsolicitedCancelAfterDisconnect() {
        disconnectDealer();
        cancelWithoutRequest();

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "2, true"})
    void closeExcusesOnlyACancelThatItMayPrecede(int closeDelaySeconds, boolean isViolated) {
        cancelWithoutRequest();
        disconnectDealer();
        builder.nowNanos += TimeUnit.SECONDS.toNanos(closeDelaySeconds);
        builder.addVenueEvent(SITE_B, "MASS_CANCEL_APPLIED", -1);

        assertThat(builder.findViolatedRules().contains(Rule.CONNECTION_KEEPS_POSTINGS))
                .isEqualTo(isViolated);
    }
}
