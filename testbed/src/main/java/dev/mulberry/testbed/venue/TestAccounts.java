package dev.mulberry.testbed.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.server.config.ClusterConfiguration;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Defines the accounts {@code dealer-N} and {@code trader-N}. Each secret is an HMAC of the name under the operator's
 * secret, so that repeated runs and separate generator machines agree on it without storing it.
 */
public final class TestAccounts {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int SECRET_BYTES = 16;

    private TestAccounts() {}

    public static List<AccountDefinition> defineAccounts(ClusterConfiguration cluster, List<String> names) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(cluster.readOperatorSecret().getBytes(UTF_8), ALGORITHM));
            return names.stream()
                    .map(name -> new AccountDefinition(
                            name,
                            name.startsWith("dealer-") ? AccountRole.DEALER : AccountRole.TRADER,
                            HexFormat.of().formatHex(mac.doFinal(name.getBytes(UTF_8)), 0, SECRET_BYTES)))
                    .toList();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(ALGORITHM + " is not available", e);
        }
    }
}
