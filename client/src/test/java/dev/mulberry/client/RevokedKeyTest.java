package dev.mulberry.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.transport.RevokedKeysFile;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RevokedKeyTest {
    @Test
    void sendsNoSecretToANodeWhoseKeyWasRevokedAfterTheClientWasCreated(@TempDir Path directory) throws Exception {
        X509Bundle authority = ClientFixture.createAuthority();
        X509Bundle revoked = ClientFixture.issueCertificate(authority, "localhost");
        SessionOptions options = SessionOptions.of("trader-1", "secret");
        try (MulberryClient client = MulberryClient.create(
                        Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()));
                FakeGateway revokedGateway = new FakeGateway(revoked, (order, writer) -> {});
                FakeGateway validGateway = new FakeGateway(
                        ClientFixture.issueCertificate(authority, "localhost"), (order, writer) -> {})) {
            byte[] keyHash = MessageDigest.getInstance("SHA-256")
                    .digest(revoked.getCertificate().getPublicKey().getEncoded());
            Files.writeString(directory.resolve("revoked-keys"), HexFormat.of().formatHex(keyHash) + " CN=a1\n");

            client.connect(validGateway.getAddresses(), options).get();
            assertThatThrownBy(client.connect(
                            revokedGateway.getAddresses(), options.withConnectTimeout(Duration.ofSeconds(2)))::get)
                    .hasCauseInstanceOf(MulberryException.class);

            assertThat(validGateway.getLogonCount()).isOne();
            assertThat(revokedGateway.getLogonCount()).isZero();
        }
    }

    @Test
    void clientWithoutTheFileRefusesAReportedKeyOnlyIfTheAuthorityHasSignedTheReport(@TempDir Path directory)
            throws Exception {
        X509Bundle authority = ClientFixture.createAuthority();
        X509Bundle reporter = ClientFixture.issueCertificate(authority, "localhost");
        X509Bundle revoked = ClientFixture.issueCertificate(authority, "localhost");
        X509Bundle valid = ClientFixture.issueCertificate(authority, "localhost");
        SessionOptions options = SessionOptions.of("trader-1", "secret");
        try (MulberryClient client = MulberryClient.create(
                        Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()));
                FakeGateway reportingGateway = new FakeGateway(reporter, (order, writer) -> {});
                FakeGateway revokedGateway = new FakeGateway(revoked, (order, writer) -> {});
                FakeGateway validGateway = new FakeGateway(valid, (order, writer) -> {})) {
            KeyRevocation authentic = signRevocation(revoked, authority);
            KeyRevocation forged = signRevocation(valid, reporter);
            reportingGateway.revocations.addAll(List.of(
                    forged,
                    new KeyRevocation(forged.keyHash(), authentic.signature()),
                    new KeyRevocation(forged.keyHash(), "?"),
                    authentic));

            client.connect(reportingGateway.getAddresses(), options).get();
            assertThatThrownBy(client.connect(
                            revokedGateway.getAddresses(), options.withConnectTimeout(Duration.ofSeconds(2)))::get)
                    .hasCauseInstanceOf(MulberryException.class);
            client.connect(validGateway.getAddresses(), options).get();

            assertThat(revokedGateway.getLogonCount()).isZero();
            assertThat(validGateway.getLogonCount()).isOne();
        }
    }

    private static KeyRevocation signRevocation(X509Bundle node, X509Bundle signer) throws Exception {
        return KeyRevocation.signKeyHash(
                RevokedKeysFile.hashKey(node.getCertificate()),
                signer.getKeyPair().getPrivate());
    }
}
