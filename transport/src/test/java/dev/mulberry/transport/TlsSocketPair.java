package dev.mulberry.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoEventLoop;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.SplittableRandom;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/** A stream whose peer is the JDK's blocking TLS socket. */
final class TlsSocketPair extends StreamEndpoint {
    enum Transport {
        NATIVE,
        NATIVE_CLIENT,
        /** BoringSSL keeps a connection with this cipher. */
        NATIVE_WITH_AES_256,
        NIO,
        NIO_WITH_JDK_TLS
    }

    final CapturingSocket plainPeer = new CapturingSocket();
    final SSLSocket peer;

    TlsSocketPair(Transport transport) throws Exception {
        this(transport, /* sharedLoop= */ null);
    }

    /** Connects, and exchanges the bytes after which a native stream has its final record layer. */
    TlsSocketPair(Transport transport, IoEventLoop sharedLoop) throws Exception {
        super(transport != Transport.NIO && transport != Transport.NIO_WITH_JDK_TLS, sharedLoop);
        if (transport == Transport.NATIVE_CLIENT) {
            acceptStream();
        } else {
            int port = listen(transport == Transport.NIO_WITH_JDK_TLS ? SslProvider.JDK : null);
            plainPeer.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        }
        plainPeer.setTcpNoDelay(true);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(
                identity.toKeyManagerFactory().getKeyManagers(), new TrustManager[] {identity.toTrustManager()}, null);
        peer = (SSLSocket)
                context.getSocketFactory().createSocket(plainPeer, "node", plainPeer.getPort(), /* autoClose= */ true);
        peer.setUseClientMode(transport != Transport.NATIVE_CLIENT);
        peer.setEnabledCipherSuites(new String[] {
            transport == Transport.NATIVE_WITH_AES_256 ? "TLS_AES_256_GCM_SHA384" : TrafficSecret.CIPHER_SUITE
        });
        peer.startHandshake();
        waitUntilOpen();
        writeToStream(new byte[] {1});
        assertThat(peer.getInputStream().read()).isEqualTo(1);
        peer.getOutputStream().write(1);
        assertThat(takeBytes(1)).containsExactly(1);
    }

    /** Returns the records that the peer makes of {@code bytes}, without sending them. */
    byte[] encryptAtPeer(byte[] bytes) throws IOException {
        ByteArrayOutputStream records = new ByteArrayOutputStream();
        plainPeer.capture = records;
        peer.getOutputStream().write(bytes);
        plainPeer.capture = null;
        return records.toByteArray();
    }

    void closeSockets() throws Exception {
        plainPeer.close();
        stopThreads();
    }

    static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }

    private void acceptStream() throws Exception {
        var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress()) {
            void acceptPeer() throws IOException {
                implAccept(plainPeer);
            }
        };
        try (listener) {
            connect(listener.getLocalPort());
            listener.acceptPeer();
        }
    }

    /** Diverts its output while it has a capture. */
    static final class CapturingSocket extends Socket {
        private OutputStream capture;

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    (capture == null ? out : capture).write(bytes, offset, length);
                }
            };
        }
    }
}
