package dev.mulberry.transport;

import io.netty.bootstrap.Bootstrap;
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
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One stream under test. It moves to another thread after its handshake, as on a node. */
class StreamEndpoint {
    final X509Bundle identity = new CertificateBuilder()
            .subject("CN=node")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    final BlockingQueue<Byte> received = new LinkedBlockingQueue<>();
    final CompletableFuture<Optional<Throwable>> closeCause = new CompletableFuture<>();
    final IoEventLoop streamLoop;
    TlsStream stream;
    volatile Runnable inputAction = () -> {};

    private final CompletableFuture<TlsStream> opened = new CompletableFuture<>();
    private final IoEventLoopGroup threads;
    private final boolean isNative;

    /** @param sharedLoop the loop of another endpoint, or null */
    StreamEndpoint(boolean isNative, IoEventLoop sharedLoop) throws Exception {
        this.isNative = isNative;
        threads = new MultiThreadIoEventLoopGroup(
                2, isNative ? Sockets.createIoHandlerFactory() : NioIoHandler.newFactory());
        streamLoop = sharedLoop == null ? threads.next() : sharedLoop;
    }

    /** Returns the port. */
    final int listen(SslProvider provider) throws Exception {
        SslContext tls = HandshakeHandler.buildContext(
                SslContextBuilder.forServer(identity.getKeyPair().getPrivate(), identity.getCertificate())
                        .sslProvider(provider));
        Channel listener = new ServerBootstrap()
                .group(threads.next())
                .channel(isNative ? Sockets.getServerChannelType() : NioServerSocketChannel.class)
                .childHandler(createInitializer(tls))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    final void connect(int port) throws Exception {
        SslContext tls = HandshakeHandler.buildContext(SslContextBuilder.forClient()
                .trustManager(identity.getCertificate())
                .endpointIdentificationAlgorithm(null));
        new Bootstrap()
                .group(threads.next())
                .channel(Sockets.getChannelType())
                .handler(createInitializer(tls))
                .connect(InetAddress.getLoopbackAddress(), port)
                .sync();
    }

    final void waitUntilOpen() throws Exception {
        stream = opened.get();
    }

    final boolean hasCompactRecordLayer() throws Exception {
        return stream instanceof NativeTlsStream nativeStream
                && streamLoop.submit(nativeStream::hasCompactRecordLayer).get();
    }

    final void writeToStream(byte[] bytes) throws Exception {
        streamLoop
                .submit(() -> stream.writeBytes(new UnsafeBuffer(bytes), 0, bytes.length))
                .get();
    }

    final byte[] takeBytes(int length) throws InterruptedException {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = received.take();
        }
        return bytes;
    }

    final void stopThreads() throws InterruptedException {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }

    private ChannelInitializer<Channel> createInitializer(SslContext tls) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslHandler handler = new HandshakeHandler(tls.newEngine(channel.alloc()));
                var unused = handler.handshakeFuture()
                        .addListener(done -> TlsHandover.detachChannel(
                                channel,
                                handover -> streamLoop.execute(() -> openStream(handover)),
                                () -> opened.cancel(false)));
                channel.pipeline().addLast(handler);
            }
        };
    }

    private void openStream(TlsHandover handover) {
        opened.complete(handover.openStream(streamLoop, new TlsStream.Receiver() {
            @Override
            public void onBytesReceived(DirectBuffer buffer, int offset, int length) {
                IntStream.range(offset, offset + length).forEach(index -> received.add(buffer.getByte(index)));
                inputAction.run();
            }

            @Override
            public void onClosed(Throwable cause) {
                closeCause.complete(Optional.ofNullable(cause));
            }
        }));
    }
}
