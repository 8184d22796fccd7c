package dev.mulberry.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.ConfirmationEncoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogClosedEncoder;
import dev.mulberry.protocol.ReportType;
import io.netty.pkitesting.X509Bundle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MulberryClientTest extends ClientFixture {
    @Test
    void sendsNoSecretToANodeOfAnotherAuthority() throws Exception {
        assertCertificateRefused(issueCertificate(createAuthority(), "localhost"));
    }

    @Test
    void sendsNoSecretToANodeCertifiedForAnotherHost() throws Exception {
        assertCertificateRefused(issueCertificate(authority, "other.invalid"));
    }

    @Test
    void completesTheStagesOfAnOrderSeparately() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            if (order.requestId() == 1) {
                writeReport(writer, 1, 1, ReportType.QUEUED, false);
                writeReport(writer, 1, 2, ReportType.FILL, false);
                writeReport(writer, 1, 3, ReportType.FILL, true);
            }
            writer.endFrame(writer.beginFrame(new ConfirmationEncoder()).position(order.requestId() + 1));
        });

        RequestHandle handle = session.submit(Order.buy(1, BOND, 100, 10));

        assertThat(handle.getFirstAnswer().get().type()).isEqualTo(ReportType.QUEUED);
        assertThat(handle.getOutcome().get().getFilledQuantity()).isEqualTo(10);
        assertThat(handle.getConfirmation()).isNotDone();
        session.send(Order.buy(2, BOND, 100, 10));
        assertThat(handle.getConfirmation().get().getFills()).hasSize(2);
    }

    @Test
    void aHandleHasTheFillsThatPrecedeItsOutcome() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            if (order.requestId() == 2) {
                writeReport(writer, 1, 1, ReportType.QUEUED, false);
                writeReport(writer, 1, 2, ReportType.FILL, false);
                writeReport(writer, 2, 3, ReportType.FILL, true);
            }
        });
        RequestHandle handle = session.submit(Order.buy(1, BOND, 100, 10));
        session.submit(Order.buy(2, BOND, 100, 5)).getOutcome().get();

        assertThat(handle.getReports()).map(Report::type).containsExactly(ReportType.QUEUED, ReportType.FILL);
    }

    @Test
    void requestIdsExceedThoseOfAProcessWithAFasterClockButNotArbitraryOnes() throws Exception {
        AtomicLong fasterId = new AtomicLong();
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            fasterId.set(order.requestId() + 3_000_000);
            writeReport(writer, fasterId.get(), 1, ReportType.POSTED, true);
            writeReport(writer, Long.MAX_VALUE / 2, 2, ReportType.POSTED, true);
            writeReport(writer, order.requestId(), 3, ReportType.FILL, true);
        });
        session.submit(Order.buy(session.nextRequestId(), BOND, 100, 5))
                .getOutcome()
                .get();

        assertThat(session.nextRequestId()).isStrictlyBetween(fasterId.get(), Long.MAX_VALUE / 2);
    }

    @Test
    void aReportOfAnotherInstrumentDoesNotAnswerARequestWithItsId() throws Exception {
        Session session = connect(
                SessionListener.NONE,
                (order, writer) -> writeReport(writer, order.requestId(), order.requestId(), ReportType.FILL, true));
        RequestHandle handle = session.submit(Order.buy(1, new Instrument(1, "OTHER", 0), 100, 5));
        session.submit(Order.buy(2, BOND, 100, 5)).getOutcome().get();

        assertThat(handle.getFirstAnswer()).isNotDone();
    }

    @Test
    void aFillLostWithItsSiteFailsTheConfirmation() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            writeReport(writer, order.requestId(), 9, ReportType.FILL, true);
            writer.endFrame(writer.beginFrame(new LogClosedEncoder()).lastPosition(8));
        });

        assertThatThrownBy(session.submit(Order.buy(1, BOND, 100, 5)).getConfirmation()::get)
                .hasMessageContaining("HISTORY_LOST");
    }

    @Test
    void theListenerHearsOfAConfirmationAndALossBeforeTheirFuturesComplete() throws Exception {
        List<String> calls = new ArrayList<>();
        SessionListener listener = new SessionListener() {
            @Override
            public void onConfirmed(int shard, int origin, long position) {
                calls.add("onConfirmed");
            }

            @Override
            public void onHistoryLost(EventId lastSurvivor) {
                calls.add("onHistoryLost");
            }
        };
        Session session = connect(listener, (order, writer) -> {
            writeReport(writer, order.requestId(), order.requestId(), ReportType.FILL, true);
            if (order.requestId() == 2) {
                writer.endFrame(writer.beginFrame(new LogClosedEncoder()).lastPosition(1));
            }
        });

        // On the event loop, each callback is registered before its future can complete.
        CompletableFuture.supplyAsync(
                        () -> LongStream.of(1, 2)
                                .mapToObj(requestId -> session.submit(Order.buy(requestId, BOND, 100, 5))
                                        .getConfirmation()
                                        .handle((outcome, failure) -> calls.add("future " + requestId)))
                                .toList(),
                        session.getExecutor())
                .get()
                .forEach(CompletableFuture::join);

        assertThat(calls).containsExactly("onConfirmed", "future 1", "onHistoryLost", "future 2");
    }

    @Test
    void cancellingAConnectClosesItsSession() throws Exception {
        CompletableFuture<Void> closure = new CompletableFuture<>();
        SessionListener listener = new SessionListener() {
            @Override
            public void onClosed(MulberryException cause) {
                closure.complete(null);
            }
        };
        // The gateway serves only this first connection, so the second cannot log on.
        connect(SessionListener.NONE, (order, writer) -> {});

        client.connect(
                        gateway.getAddresses(),
                        SessionOptions.of("trader-1", "secret").withConnectTimeout(Duration.ofHours(1)),
                        listener)
                .cancel(/* mayInterruptIfRunning= */ false);

        closure.get();
    }

    @Test
    void theNodeGetsEveryRequestThatPrecedesAClose() throws Exception {
        int orderCount = 20_000;
        CompletableFuture<Void> closure = new CompletableFuture<>();
        CompletableFuture<Void> lastOrderArrival = new CompletableFuture<>();
        SessionListener listener = new SessionListener() {
            @Override
            public void onClosed(MulberryException cause) {
                closure.complete(null);
            }
        };
        Session session = connect(listener, (order, writer) -> {
            closure.join();
            writeReport(writer, order.requestId(), order.requestId(), ReportType.FILL, true);
            if (order.requestId() == orderCount) {
                lastOrderArrival.complete(null);
            }
        });

        LongStream.rangeClosed(1, orderCount).forEach(requestId -> session.send(Order.buy(requestId, BOND, 100, 5)));
        session.close();

        lastOrderArrival.get();
    }

    @Test
    void closingFailsAnUnansweredRequestAsUnknown() throws Exception {
        CompletableFuture<Long> receivedId = new CompletableFuture<>();
        RequestHandle handle = connect(SessionListener.NONE, (order, writer) -> receivedId.complete(order.requestId()))
                .submit(Order.buy(1, BOND, 100, 5));
        assertThat(receivedId.get()).isEqualTo(1);

        client.close();

        assertThatThrownBy(handle.getOutcome()::get).hasMessageContaining("OUTCOME_UNKNOWN");
    }

    @Test
    void answersEveryRequestOfConcurrentSendersOnce() throws Exception {
        int orderCount = 50_000;
        List<Long> answeredIds = new ArrayList<>();
        AtomicLong position = new AtomicLong();
        SessionListener listener = new SessionListener() {
            @Override
            public void onEncodedReport(ExecutionReportDecoder report) {
                answeredIds.add(report.requestId());
            }
        };
        Session session = connect(
                listener,
                (order, writer) ->
                        writeReport(writer, order.requestId(), position.incrementAndGet(), ReportType.FILL, true));

        LongStream.range(1, orderCount)
                .parallel()
                .forEach(requestId -> session.send(Order.buy(requestId, BOND, 100, 5)));
        session.submit(Order.buy(orderCount, BOND, 100, 5)).getOutcome().get();

        assertThat(answeredIds).hasSize(orderCount).hasSameSizeAs(Set.copyOf(answeredIds));
    }

    private void assertCertificateRefused(X509Bundle certificate) throws Exception {
        gateway = new FakeGateway(certificate, (order, writer) -> {});

        assertThatThrownBy(client.connect(gateway.getAddresses(), SessionOptions.of("trader-1", "secret"))::get)
                .hasMessageContaining("is not trusted");
        assertThat(gateway.getLogonCount()).isZero();
    }
}
