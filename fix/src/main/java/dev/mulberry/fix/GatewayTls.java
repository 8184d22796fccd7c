package dev.mulberry.fix;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

/** The TLS identity that FIX clients see. */
final class GatewayTls {
    private final SslContext context;

    private final Instant certificateExpiry;

    /** @throws IOException if no client could complete a handshake with these files */
    GatewayTls(Path certificateFile, Path keyFile) throws IOException {
        context = SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
        X509Certificate certificate = readValidCertificate(certificateFile);
        certificateExpiry = certificate.getNotAfter().toInstant();
        if (!completesHandshake(certificate)) {
            throw new IOException(keyFile + ": not the key of the certificate in " + certificateFile
                    + "; install both files together");
        }
    }

    /**
     * Turns session tickets off. BoringSSL sends them together with the first answer, and MINA 2.1.4, under QuickFIX/J
     * 2.3.1, stops decrypting after a TLS 1.3 ticket, so it never sees the Logon behind it.
     */
    SslHandler createHandler(Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc());
        if (handler.engine() instanceof ReferenceCountedOpenSslEngine engine) {
            SSL.setOptions(engine.sslPointer(), SSL.SSL_OP_NO_TICKET);
        }
        return handler;
    }

    Instant getCertificateExpiry() {
        return certificateExpiry;
    }

    /** Runs a handshake in memory, with a client that trusts only {@code certificate}. */
    private boolean completesHandshake(X509Certificate certificate) throws IOException {
        SslHandler clientHandler = SslContextBuilder.forClient()
                .trustManager(certificate)
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        EmbeddedChannel server = new EmbeddedChannel(context.newHandler(client.alloc()));
        try {
            while (!client.outboundMessages().isEmpty()) {
                forwardOutput(client, server);
                forwardOutput(server, client);
            }
            return clientHandler.handshakeFuture().isSuccess();
        } catch (DecoderException _) {
            return false;
        } finally {
            List.of(client, server).forEach(EmbeddedChannel::finishAndReleaseAll);
        }
    }

    private static void forwardOutput(EmbeddedChannel source, EmbeddedChannel target) {
        while (source.readOutbound() instanceof ByteBuf output) {
            target.writeInbound(output);
        }
    }

    private static X509Certificate readValidCertificate(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            certificate.checkValidity();
            return certificate;
        } catch (CertificateException e) {
            throw new IOException(file + ": the certificate is not valid now: " + e.getMessage(), e);
        }
    }
}
