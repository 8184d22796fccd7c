package dev.mulberry.client;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.session.Connector;
import dev.mulberry.client.session.SessionCore;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.protocol.Reason;
import dev.mulberry.transport.HandshakeHandler;
import dev.mulberry.transport.TlsHandover;
import dev.mulberry.transport.TlsStream;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.IoEventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSession;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TLS connection to a node. All methods run on its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class TlsConnection extends ChannelInboundHandlerAdapter implements Connector.Connection, TlsStream.Receiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(TlsConnection.class);

    private final InetSocketAddress address;
    private final RevokedNodeKeys revokedKeys;
    private final IoEventLoop eventLoop;
    private final Connector.Listener listener;
    private final SessionDriver driver;

    private Runnable attemptRemover = () -> {};
    private @Nullable Channel channel;
    private @Nullable TlsStream stream;
    private @Nullable Future<?> closeTimer;

    TlsConnection(
            InetSocketAddress address,
            RevokedNodeKeys revokedKeys,
            IoEventLoop eventLoop,
            Connector.Listener listener,
            SessionDriver driver) {
        this.address = address;
        this.revokedKeys = revokedKeys;
        this.eventLoop = eventLoop;
        this.listener = listener;
        this.driver = driver;
    }

    /** Connects once {@code limiter} allows it. */
    void connect(Bootstrap bootstrap, SslContext sslContext, HandshakeLimiter limiter) {
        Runnable attempt = () -> openChannel(bootstrap, sslContext);
        attemptRemover = () -> limiter.removeAttempt(attempt);
        limiter.addAttempt(attempt);
    }

    private void openChannel(Bootstrap bootstrap, SslContext sslContext) {
        ChannelInitializer<Channel> initializer = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel newChannel) {
                newChannel
                        .pipeline()
                        .addLast(
                                new HandshakeHandler(sslContext.newEngine(
                                        newChannel.alloc(), address.getHostString(), address.getPort())),
                                TlsConnection.this);
            }
        };
        ChannelFuture connecting = bootstrap.clone().handler(initializer).connect(address);
        channel = connecting.channel();
        connecting.addListener(future -> {
            if (!future.isSuccess()) {
                reportFailure(future.cause());
            }
        });
    }

    @Override
    public void write(DirectBuffer buffer, int offset, int length) {
        Objects.requireNonNull(stream).writeBytes(buffer, offset, length);
    }

    /** A close would drop the queued output, and unread input would reset the connection before the node has read. */
    @Override
    public void closeAfterPeer() {
        driver.getLoop().addClosingConnections(1);
        closeTimer = eventLoop.schedule(this::close, SessionCore.LOGOUT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        endAttempt();
        if (closeTimer != null) {
            closeTimer.cancel(/* mayInterruptIfRunning= */ false);
            closeTimer = null;
            driver.getLoop().addClosingConnections(-1);
        }
        if (stream != null) {
            stream.close();
        } else if (channel != null && channel.isOpen()) {
            channel.close();
        }
    }

    @Override
    public void recordRevocation(KeyRevocation revocation) {
        revokedKeys.addRevocation(revocation);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (!handshake.isSuccess()) {
                reportFailure(handshake.cause());
            } else if (verifyKey(context)) {
                TlsHandover.detachChannel(
                        context.channel(),
                        handover -> openStream(context.channel(), handover),
                        () -> reportFailure(new ClosedChannelException()));
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        reportFailure(new ClosedChannelException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        reportFailure(cause);
    }

    @Override
    public void onBytesReceived(DirectBuffer buffer, int offset, int length) {
        driver.prefetchForInput();
        try {
            listener.onBytes(buffer, offset, length);
        } catch (RuntimeException e) {
            // The rest of this read is lost, so no later byte may be parsed. The session resumes from its cursors.
            LOGGER.error("Handling a message from {} failed; reconnecting", address, e);
            listener.onClosed(describeFailure(e));
        }
        driver.pollCore();
    }

    @Override
    public void onClosed(@Nullable Throwable cause) {
        reportFailure(cause != null ? cause : new ClosedChannelException());
    }

    private void endAttempt() {
        attemptRemover.run();
        attemptRemover = () -> {};
    }

    /**
     * A revoked key fails only this connection, like a node that is down, so that the session continues at another
     * node.
     */
    private boolean verifyKey(ChannelHandlerContext context) {
        try {
            SSLSession session =
                    context.pipeline().get(SslHandler.class).engine().getSession();
            revokedKeys.requireValidKey(session.getPeerCertificates()[0]);
            return true;
        } catch (IOException e) {
            reportFailure(e);
            return false;
        }
    }

    /** No bytes can arrive before this, because a node sends nothing until it has received a logon. */
    private void openStream(Channel established, TlsHandover handover) {
        endAttempt();
        established.pipeline().remove(this);
        stream = handover.openStream(eventLoop, this);
        try {
            listener.onConnected();
        } catch (RuntimeException e) {
            reportFailure(e);
        }
        driver.pollCore();
    }

    /**
     * Defers the report, because Netty can fail inside {@link #connect} or {@link #write}, which the session is
     * calling.
     */
    private void reportFailure(Throwable cause) {
        if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(() -> {
                endAttempt();
                if (closeTimer != null) {
                    close();
                }
                listener.onClosed(describeFailure(cause));
                driver.pollCore();
            });
        }
    }

    private MulberryException describeFailure(Throwable failure) {
        String node = address.getHostString() + ":" + address.getPort();
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return new MulberryException(
                        Reason.AUTHENTICATION_FAILED,
                        "the certificate of " + node + " is not trusted: " + cause.getMessage(),
                        failure);
            }
        }
        return new MulberryException(
                Reason.UNAVAILABLE,
                node + ": " + Objects.requireNonNullElse(failure.getMessage(), "connection closed"),
                failure);
    }
}
