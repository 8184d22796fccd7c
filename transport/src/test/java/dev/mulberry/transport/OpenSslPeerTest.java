package dev.mulberry.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The peer is {@code openssl s_client}, which pads its records, and sends a key update for an input line of k or K. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OpenSslPeerTest {
    private static final Path OPENSSL = Path.of("/usr/bin/openssl");

    private StreamEndpoint endpoint;
    private Process peer;
    private BufferedReader peerOutput;

    @BeforeEach
    void connectPeer() throws Exception {
        assumeTrue(Files.isExecutable(OPENSSL) && HandshakeHandler.hasCompactRecordLayer());
        endpoint = new StreamEndpoint(/* isNative= */ true, /* sharedLoop= */ null);
        peer = new ProcessBuilder(
                        OPENSSL.toString(),
                        "s_client",
                        "-quiet",
                        "-no_ign_eof",
                        "-ciphersuites",
                        TrafficSecret.CIPHER_SUITE,
                        "-record_padding",
                        "256",
                        "-connect",
                        "127.0.0.1:" + endpoint.listen(null))
                .redirectErrorStream(true)
                .start();
        peerOutput = peer.inputReader(US_ASCII);
        endpoint.waitUntilOpen();
    }

    @AfterEach
    void stopPeer() throws InterruptedException {
        if (peer != null) {
            peer.destroy();
            endpoint.stopThreads();
        }
    }

    @Test
    void exchangesPaddedRecordsAcrossKeyUpdatesAndClosesCleanly() throws Exception {
        exchangeLine("first");
        assertThat(endpoint.hasCompactRecordLayer()).isTrue();

        for (String command : new String[] {"k", "K", "K"}) {
            updatePeerKey(command);
            exchangeLine("after " + command);
            exchangeLine("again");
        }

        peer.getOutputStream().close();
        assertThat(endpoint.closeCause.get()).isEmpty();
    }

    @Test
    void leavesAConnectionWithAnEarlyKeyUpdateToBoringSsl() throws Exception {
        updatePeerKey("K");

        exchangeLine("first");
        exchangeLine("second");

        assertThat(endpoint.hasCompactRecordLayer()).isFalse();
    }

    private void updatePeerKey(String command) throws IOException {
        writeToPeerInput(command);
        waitForPeerOutput("KEYUPDATE");
    }

    private void exchangeLine(String line) throws Exception {
        byte[] bytes = (line + "\n").getBytes(US_ASCII);
        endpoint.writeToStream(bytes);
        waitForPeerOutput(line);
        writeToPeerInput(line);
        assertThat(endpoint.takeBytes(bytes.length)).isEqualTo(bytes);
    }

    private void writeToPeerInput(String line) throws IOException {
        peer.outputWriter(US_ASCII).append(line).append('\n').flush();
    }

    private void waitForPeerOutput(String expectedLine) {
        assertThat(peerOutput.lines().anyMatch(expectedLine::equals)).isTrue();
    }
}
