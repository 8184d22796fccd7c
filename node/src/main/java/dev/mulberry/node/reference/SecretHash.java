package dev.mulberry.node.reference;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * The SHA-256 hash of an account's secret, in lowercase hexadecimal. Nodes never store a secret itself.
 *
 * <p>Secrets are random tokens, not passwords, so a salted slow hash would add no protection. It would make thousands
 * of simultaneous logons after a gateway failure take seconds.
 */
public record SecretHash(String sha256) {
    public static SecretHash hashSecret(String secret) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8));
            return new SecretHash(HexFormat.of().formatHex(digest));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java runtime provides no SHA-256", e);
        }
    }

    /** Compares in constant time. */
    public boolean matchesSecret(String secret) {
        return MessageDigest.isEqual(
                sha256.getBytes(US_ASCII), hashSecret(secret).sha256.getBytes(US_ASCII));
    }
}
