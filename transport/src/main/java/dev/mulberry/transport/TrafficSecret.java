package dev.mulberry.transport;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * An application traffic secret of TLS_AES_128_GCM_SHA256, with the key and IV that RFC 8446, section 7.3, derives from
 * it.
 */
final class TrafficSecret {
    static final String CIPHER_SUITE = "TLS_AES_128_GCM_SHA256";

    private static final String MAC_ALGORITHM = "HmacSHA256";

    private final byte[] secret;
    private final ByteBuffer key;
    private final ByteBuffer initializationVector;

    TrafficSecret(byte[] secret) {
        this.secret = secret.clone();
        key = expandLabel("key", RecordCipher.KEY_BYTES);
        initializationVector = expandLabel("iv", RecordCipher.NONCE_BYTES);
    }

    ByteBuffer getKey() {
        return key;
    }

    ByteBuffer getInitializationVector() {
        return initializationVector;
    }

    /** Returns the secret after a key update. */
    TrafficSecret deriveNextSecret() {
        return new TrafficSecret(expandLabel("traffic upd", secret.length).array());
    }

    /**
     * HKDF-Expand-Label with an empty context. No {@code length} exceeds the hash's, so it is the start of one HMAC.
     */
    private ByteBuffer expandLabel(String label, int length) {
        byte[] labelBytes = ("tls13 " + label).getBytes(StandardCharsets.US_ASCII);
        byte contextLength = 0;
        byte blockNumber = 1;
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(secret, MAC_ALGORITHM));
            mac.update(new byte[] {0, (byte) length, (byte) labelBytes.length});
            mac.update(labelBytes);
            return ByteBuffer.wrap(mac.doFinal(new byte[] {contextLength, blockNumber}), 0, length);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JVM lacks " + MAC_ALGORITHM, e);
        }
    }
}
