package dev.mulberry.server.tls;

import java.security.cert.CertificateExpiredException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The end of the certificate that a running node has loaded, which a renewed file does not change. */
public record CertificateExpiry(Instant time) {
    private static final Duration WARNING_PERIOD = Duration.ofDays(30);

    /** Returns whether a handshake ended in {@code failure} because the other side's certificate has expired. */
    public static boolean isCauseOf(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(CertificateExpiredException.class::isInstance);
    }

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
