package dev.mulberry.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.ReferenceCountedOpenSslContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.internal.tcnative.SSLContext;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the handshake of a connection that a {@link TlsHandover} then takes, and keeps its traffic secrets for the
 * stream.
 */
public final class HandshakeHandler extends SslHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(HandshakeHandler.class);

    /** BoringSSL names a connection only by the address of its state. */
    private static final Map<Long, HandshakeHandler> HANDLERS_BY_ADDRESS = new ConcurrentHashMap<>();

    private final long sslAddress;
    private volatile byte @Nullable [] clientSecret;
    private volatile byte @Nullable [] serverSecret;

    /**
     * @param engine from {@link SslContext#newEngine}. Unlike that of {@link SslContext#newHandler}, it consumes only
     *     whole records
     */
    public HandshakeHandler(SSLEngine engine) {
        super(engine);
        sslAddress = engine instanceof ReferenceCountedOpenSslEngine nativeEngine ? nativeEngine.sslPointer() : 0;
    }

    /** Builds a TLS 1.3 context whose connections can use the compact record layer. */
    public static SslContext buildContext(SslContextBuilder builder) throws SSLException {
        SslContext context = builder.protocols(SslProtocols.TLS_v1_3).build();
        if (context instanceof ReferenceCountedOpenSslContext nativeContext && hasBoringSsl()) {
            requestSecrets(nativeContext);
            // Linking OpenSSL takes 0.1 s, which a short command would otherwise add to its first handshake.
            ForkJoinPool.commonPool().execute(HandshakeHandler::hasCompactRecordLayer);
        }
        return context;
    }

    /** Returns whether this process has BoringSSL, OpenSSL 3 and a JVM that can call it. */
    public static boolean hasCompactRecordLayer() {
        return hasBoringSsl() && CipherFunctions.INSTANCE != null;
    }

    static boolean hasBoringSsl() {
        return "BoringSSL".equals(OpenSsl.versionString());
    }

    /**
     * Returns the first secret of the records that the client or else the server writes, if a compact record layer can
     * use it.
     */
    @Nullable
    TrafficSecret findSecret(boolean ofClient) {
        byte[] secret = ofClient ? clientSecret : serverSecret;
        return secret != null
                        && hasCompactRecordLayer()
                        && engine().getSession().getCipherSuite().equals(TrafficSecret.CIPHER_SUITE)
                ? new TrafficSecret(secret)
                : null;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        if (sslAddress != 0) {
            HANDLERS_BY_ADDRESS.put(sslAddress, this);
        }
        super.handlerAdded(context);
    }

    @Override
    public void handlerRemoved0(ChannelHandlerContext context) throws Exception {
        HANDLERS_BY_ADDRESS.remove(sslAddress, this);
        super.handlerRemoved0(context);
    }

    /**
     * Netty's binding has the callback, but its context keeps the handle that the binding needs in a protected field.
     */
    private static void requestSecrets(ReferenceCountedOpenSslContext context) {
        try {
            Field handle = ReferenceCountedOpenSslContext.class.getDeclaredField("ctx");
            handle.setAccessible(true);
            SSLContext.setKeyLogCallback(handle.getLong(context), HandshakeHandler::recordSecret);
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            LOGGER.debug("The traffic secrets are not available, so BoringSSL protects all records", e);
        }
    }

    /** {@code line} has the key log format: a label, the client's random value and the secret. */
    private static void recordSecret(long sslAddress, byte[] line) {
        HandshakeHandler handler = HANDLERS_BY_ADDRESS.get(sslAddress);
        String[] fields = new String(line, StandardCharsets.US_ASCII).split(" ", -1);
        if (handler != null && fields[0].equals("CLIENT_TRAFFIC_SECRET_0")) {
            handler.clientSecret = HexFormat.of().parseHex(fields[2]);
        } else if (handler != null && fields[0].equals("SERVER_TRAFFIC_SECRET_0")) {
            handler.serverSecret = HexFormat.of().parseHex(fields[2]);
        }
    }
}
