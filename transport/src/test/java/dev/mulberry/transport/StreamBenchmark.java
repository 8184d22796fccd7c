package dev.mulberry.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Prints the thread CPU time that a request and its answer cost a client and a server, over as many connections as a
 * gateway loop has at the peak. See journal/measurements/gateway-cost.md.
 */
public final class StreamBenchmark {
    private static final int CONNECTION_COUNT = Integer.getInteger("connections", 1044);
    private static final int ROUND_COUNT = Integer.getInteger("rounds", 10);
    private static final long TICK_NANOS = 100_000;
    private static final int REQUESTS_PER_TICK = 3;
    private static final long ANSWER_DELAY_NANOS = 1_000_000;
    private static final DirectBuffer MESSAGE = new UnsafeBuffer(new byte[120]);

    private StreamBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        SslContext serverTls = HandshakeHandler.buildContext(
                SslContextBuilder.forServer(identity.getKeyPair().getPrivate(), identity.getCertificate()));
        SslContext clientTls = HandshakeHandler.buildContext(SslContextBuilder.forClient()
                .trustManager(identity.getCertificate())
                .endpointIdentificationAlgorithm(null));
        Endpoint server = new Endpoint(/* isServer= */ true);
        Endpoint client = new Endpoint(/* isServer= */ false);
        IoEventLoopGroup handshakeThreads = new MultiThreadIoEventLoopGroup(1, Sockets.createIoHandlerFactory());
        Channel listener = new ServerBootstrap()
                .group(handshakeThreads)
                .channel(Sockets.getServerChannelType())
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(server.createInitializer(serverTls))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        Bootstrap bootstrap = new Bootstrap()
                .group(handshakeThreads)
                .channel(Sockets.getChannelType())
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(client.createInitializer(clientTls));
        for (int count = 0; count < CONNECTION_COUNT; count++) {
            bootstrap.connect(listener.localAddress()).sync();
            client.openedStreams.acquire();
            server.openedStreams.acquire();
        }
        client.sending = true;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startCount = server.receivedCount;
            long serverStartNanos = server.getCpuNanos();
            long clientStartNanos = client.getCpuNanos();
            TimeUnit.SECONDS.sleep(1);
            long requestCount = server.receivedCount - startCount;
            System.out.printf(
                    "%d requests, ns per request: server %d client %d%n",
                    requestCount,
                    (server.getCpuNanos() - serverStartNanos) / requestCount,
                    (client.getCpuNanos() - clientStartNanos) / requestCount);
        }
        System.exit(0);
    }

    private record Answer(TlsStream stream, long dueNanos) {}

    /** One thread and its streams. */
    private static final class Endpoint {
        final Semaphore openedStreams = new Semaphore(0);
        volatile boolean sending;
        volatile long receivedCount;

        private final Thread thread = new Thread(this::runLoop);
        private final ManualIoEventLoop eventLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
        private final List<TlsStream> streams = new ArrayList<>();
        private final ArrayDeque<Answer> answers = new ArrayDeque<>();
        private final boolean isServer;
        private long messageCount;

        Endpoint(boolean isServer) {
            this.isServer = isServer;
            thread.setName(isServer ? "server" : "client");
            thread.start();
        }

        long getCpuNanos() {
            return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
        }

        ChannelInitializer<Channel> createInitializer(SslContext tls) {
            return new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    SslHandler handler = new HandshakeHandler(tls.newEngine(channel.alloc()));
                    var unused = handler.handshakeFuture()
                            .addListener(done -> channel.eventLoop()
                                    .execute(() -> TlsHandover.detachChannel(
                                            channel,
                                            handover -> eventLoop.execute(() -> openStream(handover)),
                                            () -> System.exit(1))));
                    channel.pipeline().addLast(handler);
                }
            };
        }

        private void openStream(TlsHandover handover) {
            var receiver = new TlsStream.Receiver() {
                TlsStream stream;

                @Override
                public void onBytesReceived(DirectBuffer buffer, int offset, int length) {
                    messageCount += length / MESSAGE.capacity();
                    if (isServer) {
                        answers.add(new Answer(stream, System.nanoTime() + ANSWER_DELAY_NANOS));
                    }
                }

                @Override
                public void onClosed(Throwable cause) {
                    throw new IllegalStateException("a stream closed", cause);
                }
            };
            receiver.stream = handover.openStream(eventLoop, receiver);
            streams.add(receiver.stream);
            openedStreams.release();
        }

        private void runLoop() {
            SplittableRandom random = new SplittableRandom(1);
            while (true) {
                long nowNanos = System.nanoTime();
                eventLoop.runNow();
                while (!answers.isEmpty() && answers.element().dueNanos() <= nowNanos) {
                    answers.remove().stream().writeBytes(MESSAGE, 0, MESSAGE.capacity());
                }
                for (int count = 0; sending && count < REQUESTS_PER_TICK; count++) {
                    streams.get(random.nextInt(streams.size())).writeBytes(MESSAGE, 0, MESSAGE.capacity());
                }
                receivedCount = messageCount;
                // The kernel's timer slack adds 50 µs.
                LockSupport.parkNanos(nowNanos + TICK_NANOS / 2 - System.nanoTime());
            }
        }
    }
}
