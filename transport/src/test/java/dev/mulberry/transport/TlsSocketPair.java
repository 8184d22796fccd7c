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

/** A stream whose peer is the JDK's blocking TLS socket. It moves to another thread after its handshake, as on a node. */
final class TlsSocketPair {
    enum Transport {
        NATIVE,
        NIO,
        NIO_WITH_JDK_TLS
    }

    private final Transport transport;
    final BlockingQueue<Byte> received = new LinkedBlockingQueue<>();
    private final CompletableFuture<TlsStream> opened = new CompletableFuture<>();
    final CompletableFuture<Optional<Throwable>> closeCause = new CompletableFuture<>();
    private IoEventLoopGroup threads;
    IoEventLoop streamLoop;
    TlsStream stream;
    Socket plainPeer;
    SSLSocket peer;

    TlsSocketPair(Transport transport) throws Exception {
        this.transport = transport;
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

    void closeSockets() throws Exception {
        plainPeer.close();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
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

    void writeToStream(byte[] bytes) throws Exception {
        streamLoop
                .submit(() -> stream.writeBytes(new UnsafeBuffer(bytes), 0, bytes.length))
                .get();
    }

    byte[] takeBytes(int length) throws InterruptedException {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = received.take();
        }
        return bytes;
    }

    static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }
}
