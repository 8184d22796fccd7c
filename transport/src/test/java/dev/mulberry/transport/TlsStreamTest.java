package dev.mulberry.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The peer is the JDK's blocking TLS socket. Each stream moves to another thread after its handshake, as on a node. */
@Timeout(30)
@ParameterizedClass
@EnumSource(TlsStreamTest.Transport.class)
class TlsStreamTest {
    enum Transport {
        NATIVE,
        NIO,
        NIO_WITH_JDK_TLS
    }

    @Parameter
    private Transport transport;

    private final BlockingQueue<Byte> received = new LinkedBlockingQueue<>();
    private final CompletableFuture<TlsStream> opened = new CompletableFuture<>();
    private final CompletableFuture<Optional<Throwable>> closeCause = new CompletableFuture<>();
    private IoEventLoopGroup threads;
    private IoEventLoop streamLoop;
    private TlsStream stream;
    private Socket plainPeer;
    private SSLSocket peer;

    @BeforeEach
    void connectPeer() throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        int port = listen(identity);
        SSLContext trust = SSLContext.getInstance("TLSv1.3");
        trust.init(null, new TrustManager[] {identity.toTrustManager()}, null);
        plainPeer = new Socket(InetAddress.getLoopbackAddress(), port);
        peer = (SSLSocket) trust.getSocketFactory().createSocket(plainPeer, "node", port, /* autoClose= */ true);
        peer.startHandshake();
        stream = opened.get();
        peer.getOutputStream().write(1);
        assertThat(takeBytes(1)).containsExactly(1);
    }

    @AfterEach
    void closeSockets() throws Exception {
        plainPeer.close();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }

    @Test
    void continuesInBothDirectionsAcrossKeyUpdates() throws Exception {
        for (int length : new int[] {1, 16_384, 16_385, 300_000}) {
            // In TLS 1.3 this sends a KeyUpdate that requests one in return.
            peer.startHandshake();
            byte[] bytes = createBytes(length);

            peer.getOutputStream().write(bytes);
            assertThat(takeBytes(length)).isEqualTo(bytes);
            writeToStream(bytes);
            assertThat(peer.getInputStream().readNBytes(length)).isEqualTo(bytes);
        }
    }

    @Test
    void closesInsteadOfExceedingItsKeysUsageLimit() throws Exception {
        streamLoop
                .submit(() -> ((KeyLimitedStream) stream).setRemainingKeyBytes(1500))
                .get();

        writeToStream(createBytes(1000));
        writeToStream(createBytes(1000));

        assertThat(peer.getInputStream().readAllBytes()).hasSize(1000);
        assertThat(closeCause.get()).isEmpty();
    }

    @Test
    void queuesOutputInOrderUntilThePeerReads() throws Exception {
        byte[] bytes = createBytes(32 << 20);

        writeToStream(bytes);
        writeToStream(new byte[] {7});

        assertThat(streamLoop.submit(stream::getQueuedBytes).get()).isPositive();
        assertThat(Arrays.mismatch(peer.getInputStream().readNBytes(bytes.length), bytes))
                .isEqualTo(-1);
        assertThat(peer.getInputStream().read()).isEqualTo(7);
        assertThat(streamLoop.submit(stream::getQueuedBytes).get()).isZero();
    }

    @Test
    void closesWithACauseOnACorruptRecord() throws Exception {
        byte[] applicationDataHeader = {23, 3, 3, 0, 32};

        plainPeer.getOutputStream().write(Arrays.copyOf(applicationDataHeader, applicationDataHeader.length + 32));
        // Netty's OpenSSL engine reports the failure only at its next use.
        while (!closeCause.isDone()) {
            writeToStream(new byte[1]);
        }

        assertThat(closeCause.get()).isPresent();
        assertThat(received).isEmpty();
    }

    @Test
    void deliversTheInputThatPrecedesCloseNotify() throws Exception {
        peer.getOutputStream().write(7);
        peer.shutdownOutput();

        assertThat(closeCause.get()).isEmpty();
        assertThat(received).containsExactly((byte) 7);
    }

    @Test
    void endsItsOutputWithCloseNotify() throws Exception {
        writeToStream(new byte[] {7});
        assertThat(peer.getInputStream().read()).isEqualTo(7);

        streamLoop.submit(stream::close).get();

        int alertRecordBytes = 24;
        assertThat(plainPeer.getInputStream().readAllBytes().length).isGreaterThanOrEqualTo(alertRecordBytes);
        assertThat(closeCause.get()).isEmpty();
    }

    @Test
    void noticesAResetWhileOutputIsQueued() throws Exception {
        writeToStream(createBytes(32 << 20));

        plainPeer.setSoLinger(true, 0);
        plainPeer.close();

        var unused = closeCause.get();
        assertThat(streamLoop.submit(stream::isOpen).get()).isFalse();
    }

    @Test
    void writesWhileItsInputIsPausedAndReadsAllOfItAfterwards() throws Exception {
        streamLoop.submit(() -> stream.setInputPaused(true)).get();
        peer.getOutputStream().write(createBytes(1000));
        writeToStream(createBytes(8 << 20));
        assertThat(peer.getInputStream().readNBytes(8 << 20)).hasSize(8 << 20);
        assertThat(received).isEmpty();

        streamLoop.submit(() -> stream.setInputPaused(false)).get();

        assertThat(takeBytes(1000)).isEqualTo(createBytes(1000));
    }

    private int listen(X509Bundle identity) throws Exception {
        SslContext tls = SslContextBuilder.forServer(identity.getKeyPair().getPrivate(), identity.getCertificate())
                .sslProvider(transport == Transport.NIO_WITH_JDK_TLS ? SslProvider.JDK : null)
                .protocols("TLSv1.3")
                .build();
        boolean isNative = transport == Transport.NATIVE;
        threads = new MultiThreadIoEventLoopGroup(
                2, isNative ? Sockets.createIoHandlerFactory() : NioIoHandler.newFactory());
        streamLoop = threads.next();
        Channel listener = new ServerBootstrap()
                .group(threads.next())
                .channel(isNative ? Sockets.getServerChannelType() : NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        SslHandler handler = tls.newHandler(channel.alloc());
                        var unused = handler.handshakeFuture()
                                .addListener(done -> TlsHandover.detachChannel(
                                        channel,
                                        handover -> streamLoop.execute(() -> openStream(handover)),
                                        () -> opened.cancel(false)));
                        channel.pipeline().addLast(handler);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private void openStream(TlsHandover handover) {
        opened.complete(handover.openStream(streamLoop, new TlsStream.Receiver() {
            @Override
            public void onBytesReceived(DirectBuffer buffer, int offset, int length) {
                IntStream.range(offset, offset + length).forEach(index -> received.add(buffer.getByte(index)));
            }

            @Override
            public void onClosed(Throwable cause) {
                closeCause.complete(Optional.ofNullable(cause));
            }
        }));
    }

    private void writeToStream(byte[] bytes) throws Exception {
        streamLoop
                .submit(() -> stream.writeBytes(new UnsafeBuffer(bytes), 0, bytes.length))
                .get();
    }

    private byte[] takeBytes(int length) throws InterruptedException {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = received.take();
        }
        return bytes;
    }

    private static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }
}
