package dev.mulberry.protocol;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.util.Base64;

/**
 * The certificate authority's statement that a node key is revoked. Any node can pass it on, and none can forge one.
 * See journal/decisions/signed-revocations.md.
 *
 * @param keyHash the SHA-256 of the public key, in lower-case hexadecimal
 * @param signature in Base64
 */
public record KeyRevocation(String keyHash, String signature) {
    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    public static KeyRevocation signKeyHash(String keyHash, PrivateKey authorityKey) throws GeneralSecurityException {
        Signature signer = Signature.getInstance(SIGNATURE_ALGORITHM);
        signer.initSign(authorityKey);
        signer.update(encodeStatement(keyHash));
        return new KeyRevocation(keyHash, Base64.getEncoder().encodeToString(signer.sign()));
    }

    /** Returns false also for a malformed signature, or a key of another algorithm. */
    public boolean isSignedBy(PublicKey authorityKey) {
        try {
            Signature verifier = Signature.getInstance(SIGNATURE_ALGORITHM);
            verifier.initVerify(authorityKey);
            verifier.update(encodeStatement(keyHash));
            return verifier.verify(Base64.getDecoder().decode(signature));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            return false;
        }
    }

    /** A certificate's encoding starts with another byte, so no signature serves both purposes. */
    private static byte[] encodeStatement(String keyHash) {
        return ("Mulberry revoked key " + keyHash).getBytes(StandardCharsets.UTF_8);
    }
}
