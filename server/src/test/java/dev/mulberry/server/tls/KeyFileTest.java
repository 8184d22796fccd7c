package dev.mulberry.server.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFileTest {
    private final Path keyFile;
    private final String keyText;
    private final X509Certificate certificate;

    KeyFileTest(@TempDir Path directory) throws IOException {
        Path certificateFile = directory.resolve("ca.pem");
        keyFile = directory.resolve("ca.key");
        var _ = CertificateAuthority.openOrCreate(certificateFile, keyFile);
        keyText = Files.readString(keyFile);
        certificate = CertificateAuthority.readCertificate(certificateFile);
    }

    @Test
    void readsAKeyWithAPreambleAndWindowsLineEnds() throws IOException {
        assertThat(readKeyPair("Bag Attributes\r\n" + keyText.replace("\n", "\r\n"))
                        .getPublic())
                .isEqualTo(certificate.getPublicKey());
    }

    @Test
    void readsAKeyWithAByteOrderMark() throws IOException {
        assertThat(readKeyPair("\uFEFF" + keyText).getPublic()).isEqualTo(certificate.getPublicKey());
    }

    @Test
    void namesAFileThatHoldsNoKey() {
        for (String text : List.of(
                "",
                keyText.substring(0, keyText.length() / 2),
                keyText.replaceFirst("\n.", "\n!"),
                keyText.replaceFirst("\n....", "\nAAAA"),
                keyText.replace("PRIVATE KEY", "CERTIFICATE"))) {
            assertThatThrownBy(() -> readKeyPair(text))
                    .isInstanceOf(ConfigurationException.class)
                    .hasMessageStartingWith(keyFile + ": cannot be read as a PEM private key: ");
        }
    }

    private KeyPair readKeyPair(String text) throws IOException {
        return CertificateAuthority.readKeyPair(certificate, Files.writeString(keyFile, text));
    }
}
