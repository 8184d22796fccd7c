package dev.mulberry.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.tls.CertificateExpiry;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class CertificateExpiryTest {
    private static final Instant EXPIRY_TIME = Instant.parse("2030-01-31T00:00:00Z");

    private final CertificateExpiry expiry = new CertificateExpiry(EXPIRY_TIME);

    @Test
    void reportsAnExpiryThirtyDaysAhead() {
        assertThat(expiry.listProblems(EXPIRY_TIME.minus(Duration.ofDays(31)))).isEmpty();
        assertThat(expiry.listProblems(EXPIRY_TIME.minus(Duration.ofDays(29))))
                .singleElement()
                .asString()
                .contains("expires at 2030-01-31");
        assertThat(expiry.hasPassed(EXPIRY_TIME)).isFalse();
    }

    @Test
    void reportsAnExpiredCertificate() {
        assertThat(expiry.hasPassed(EXPIRY_TIME.plusSeconds(1))).isTrue();
        assertThat(expiry.listProblems(EXPIRY_TIME.plusSeconds(1)))
                .singleElement()
                .asString()
                .contains("expired at 2030-01-31");
    }
}
