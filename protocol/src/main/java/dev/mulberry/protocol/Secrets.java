package dev.mulberry.protocol;

import java.security.SecureRandom;
import java.util.Base64;

/** Account secrets: random tokens that are long enough to be stored under a fast hash. */
public final class Secrets {
    /** Shortest secret that an operator may assign. */
    public static final int MIN_LENGTH = 22;

    private static final int MAX_LENGTH = 96;

    /** Makes a secret recognizable, and keeps it from being read as a command-line option or a spreadsheet formula. */
    private static final String PREFIX = "mb_";

    private static final int RANDOM_BYTES = 24;
    private static final SecureRandom RANDOM = new SecureRandom();

    private Secrets() {}

    public static String generateSecret() {
        byte[] bytes = new byte[RANDOM_BYTES];
        RANDOM.nextBytes(bytes);
        return PREFIX + Base64.getUrlEncoder().encodeToString(bytes);
    }

    /**
     * Returns {@code secret}, or throws {@link IllegalArgumentException}, without quoting it, if its length is invalid.
     */
    public static String requireValidSecret(String secret) {
        if (secret.length() < MIN_LENGTH || secret.length() > MAX_LENGTH) {
            throw new IllegalArgumentException("a secret must be " + MIN_LENGTH + " to " + MAX_LENGTH
                    + " random characters, not " + secret.length());
        }
        return secret;
    }
}
