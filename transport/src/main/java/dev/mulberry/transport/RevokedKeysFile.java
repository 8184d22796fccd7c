package dev.mulberry.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.Certificate;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Reads the file that lists replaced node keys, one a line: the SHA-256 hash of the public key, the certificate's
 * subject and the authority's signature.
 */
public final class RevokedKeysFile {
    /** The file's name, in the directory of the authority's certificate. */
    public static final String NAME = "revoked-keys";

    private static final Pattern KEY_HASH = Pattern.compile("[0-9a-f]{64}");

    private RevokedKeysFile() {}

    public static String hashKey(Certificate certificate) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256")
                            .digest(certificate.getPublicKey().getEncoded()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK lacks SHA-256", e);
        }
    }

    /** Returns no hashes if {@code file} does not exist. */
    public static Set<String> readHashes(Path file) throws IOException {
        return parseHashes(readText(file));
    }

    public static Set<String> parseHashes(String text) {
        return KEY_HASH.matcher(text).results().map(MatchResult::group).collect(Collectors.toUnmodifiableSet());
    }

    /** Returns an empty text if {@code file} does not exist. */
    public static String readText(Path file) throws IOException {
        try {
            return Files.readString(file);
        } catch (NoSuchFileException e) {
            return "";
        }
    }
}
