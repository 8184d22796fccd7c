package dev.mulberry.client;

import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.OrderDecoder;
import dev.mulberry.protocol.ReportType;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A {@link MulberryClient} and a scripted gateway. */
@Timeout(60)
abstract class ClientFixture {
    static final Instrument BOND = new Instrument(0, "BOND", 0);

    X509Bundle authority;
    MulberryClient client;
    FakeGateway gateway;

    private final Map<Long, Long> orderQuantitiesById = new HashMap<>();
    private final Map<Long, Long> filledQuantitiesById = new HashMap<>();

    @BeforeEach
    void createClient(@TempDir Path directory) throws Exception {
        authority = createAuthority();
        client = MulberryClient.create(Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()));
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
        gateway.close();
    }

    Session connect(SessionListener listener, BiConsumer<OrderDecoder, FrameWriter> orderScript) throws Exception {
        gateway = new FakeGateway(issueCertificate(authority, "localhost"), (order, writer) -> {
            orderQuantitiesById.put(order.requestId(), order.quantity());
            orderScript.accept(order, writer);
        });
        return client.connect(gateway.getAddresses(), SessionOptions.of("trader-1", "secret"), listener)
                .get();
    }

    /** Writes the next report of a buy order at price 100. A fill has quantity 5. */
    void writeReport(FrameWriter writer, long requestId, long position, ReportType type, boolean terminal) {
        long filledQuantity = filledQuantitiesById.merge(requestId, type == ReportType.FILL ? 5L : 0L, Long::sum);
        writeReport(
                writer,
                requestId,
                position,
                type,
                report -> report.filledQuantity(filledQuantity)
                        .remainingQuantity(orderQuantitiesById.getOrDefault(requestId, 0L) - filledQuantity)
                        .flags()
                        .terminal(terminal));
    }

    static void writeReport(
            FrameWriter writer,
            long requestId,
            long position,
            ReportType type,
            Consumer<ExecutionReportEncoder> changes) {
        ExecutionReportEncoder report = writer.beginFrame(new ExecutionReportEncoder());
        changes.accept(report.requestId(requestId)
                .position(position)
                .timestamp(position)
                .reportType(type)
                .price(100)
                .quantity(5));
        writer.endFrame(report.counterpartyFirm(""));
    }

    static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    static X509Bundle issueCertificate(X509Bundle issuer, String host) throws Exception {
        return new CertificateBuilder().subject("CN=a1").addSanDnsName(host).buildIssuedBy(issuer);
    }
}
