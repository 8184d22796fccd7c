package dev.mulberry.client;

import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.protocol.KeyRevokedEncoder;
import dev.mulberry.protocol.LogonAcceptedEncoder;
import dev.mulberry.protocol.LogonDecoder;
import dev.mulberry.protocol.LogoutDecoder;
import dev.mulberry.protocol.OrderDecoder;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import dev.mulberry.protocol.RequestIdStatusEncoder;
import dev.mulberry.protocol.StreamPositionsEncoder;
import dev.mulberry.protocol.SubscribeReportsDecoder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLContext;
import org.agrona.concurrent.UnsafeBuffer;

/** A loopback TLS server for one connection. It accepts any logon and passes each order to a script. */
final class FakeGateway implements AutoCloseable {
    /** Sent after the logon. */
    final List<KeyRevocation> revocations = new CopyOnWriteArrayList<>();

    private final ServerSocket serverSocket;
    private final BiConsumer<OrderDecoder, FrameWriter> orderScript;
    private final AtomicInteger logonCount = new AtomicInteger();
    private boolean isLoggedOut;

    FakeGateway(X509Bundle certificate, BiConsumer<OrderDecoder, FrameWriter> orderScript) throws Exception {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(certificate.toKeyManagerFactory().getKeyManagers(), null, null);
        this.serverSocket = context.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress());
        this.orderScript = orderScript;
        Thread thread = new Thread(this::serveConnection, "fake-gateway");
        thread.setDaemon(true);
        thread.start();
    }

    List<InetSocketAddress> getAddresses() {
        return List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), serverSocket.getLocalPort()));
    }

    int getLogonCount() {
        return logonCount.get();
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
    }

    private void serveConnection() {
        try (Socket socket = serverSocket.accept()) {
            FrameReader reader = new FrameReader();
            FrameWriter writer = new FrameWriter();
            InputStream input = socket.getInputStream();
            byte[] bytes = new byte[4096];
            for (int length = input.read(bytes); length > 0; length = isLoggedOut ? 0 : input.read(bytes)) {
                reader.read(new UnsafeBuffer(bytes), 0, length, frame -> answerFrame(frame, writer));
                socket.getOutputStream().write(writer.getBuffer().byteArray(), 0, writer.getLength());
                writer.clear();
            }
        } catch (IOException expected) {
            // The client refused the certificate, or the test ended.
        }
    }

    private void answerFrame(Frame frame, FrameWriter writer) {
        if (frame.getTemplateId() == LogonDecoder.TEMPLATE_ID) {
            logonCount.incrementAndGet();
            writer.endFrame(writer.beginFrame(new LogonAcceptedEncoder())
                    .nodeId(1)
                    .siteCount((short) 3)
                    .shardCount((short) 1)
                    .otherSites(""));
            revocations.forEach(revocation -> writer.endFrame(writer.beginFrame(new KeyRevokedEncoder())
                    .keyHash(revocation.keyHash())
                    .signature(revocation.signature())));
        } else if (frame.getTemplateId() == SubscribeReportsDecoder.TEMPLATE_ID) {
            StreamPositionsEncoder positions = writer.beginFrame(new StreamPositionsEncoder());
            positions.cursorsCount(1).next().shard((short) 0).putCursor(0, 0, 0);
            writer.endFrame(positions);
        } else if (frame.getTemplateId() == RequestIdQueryDecoder.TEMPLATE_ID) {
            long queryId = frame.decode(new RequestIdQueryDecoder()).queryId();
            writer.endFrame(writer.beginFrame(new RequestIdStatusEncoder()).queryId(queryId));
        } else if (frame.getTemplateId() == LogoutDecoder.TEMPLATE_ID) {
            isLoggedOut = true;
        } else if (frame.getTemplateId() == OrderDecoder.TEMPLATE_ID) {
            orderScript.accept(frame.decode(new OrderDecoder()), writer);
        }
    }
}
