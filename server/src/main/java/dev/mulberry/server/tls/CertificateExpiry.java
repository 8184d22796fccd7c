package dev.mulberry.server.tls;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The end of the certificate that a running node has loaded, which a renewed file does not change. */
public record CertificateExpiry(Instant time) {
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);

    public boolean hasPassed(Instant now) {
        return now.isAfter(time);
    }

    /** Returns what an operator must do, once the expiry is near. */
    public List<String> listProblems(Instant now) {
        if (now.isBefore(time.minus(WARNING_PERIOD))) {
            return List.of();
        }
        return List.of(
                "its certificate " + (hasPassed(now) ? "expired" : "expires") + " at " + time
                        + ", after which no client or peer can connect. Run `mulberry init`, install the renewed certificate, and restart this node before any other.");
    }
}
