package dev.mulberry.server.tls;

import dev.mulberry.server.config.ConfigurationException;

/**
 * The host's time is outside a certificate's validity period. The clock may be the wrong one, and be corrected later.
 */
public final class ValidityPeriodException extends ConfigurationException {
    private static final long serialVersionUID = 1;

    ValidityPeriodException(String message, Throwable cause) {
        super(message, cause);
    }
}
