package dev.mulberry.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.ConfirmationEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.MassCancelAcceptedEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestRejectedEncoder;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.StreamPositionsEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The futures of a request complete, and only with its own reports. */
class RequestHandleTest extends ClientFixture {
    private static final Order ORDER = Order.buy(1, BOND, 100, 15);

    @ParameterizedTest
    @CsvSource({"0,BUY,100,7", "0,SELL,100,15", "0,BUY,101,15", "1,BUY,100,15"})
    void anotherOrdersFillWithTheSameIdIsNoOutcome(short origin, Side side, long price, long quantity)
            throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            writeReport(
                    writer,
                    1,
                    1,
                    ReportType.FILL,
                    report -> report.origin(origin)
                            .side(side)
                            .price(price)
                            .quantity(quantity)
                            .filledQuantity(quantity)
                            .flags()
                            .terminal(true));
            writeRejection(writer, 1, Reason.REQUEST_ID_REUSED);
        });

        assertThat(awaitOutcome(session.submit(ORDER)).reason()).isEqualTo(Reason.REQUEST_ID_REUSED);
    }

    @Test
    void anEqualOrderOfAnotherProcessWithTheSameNewIdIsNoOutcome() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            for (boolean duplicate : List.of(false, true)) {
                writeReport(
                        writer,
                        order.requestId(),
                        1,
                        ReportType.FILL,
                        report -> report.senderTag(~order.senderTag())
                                .filledQuantity(5)
                                .flags()
                                .terminal(true)
                                .duplicate(duplicate));
            }
        });

        assertThat(awaitOutcome(session.submit(Order.buy(session.nextRequestId(), BOND, 100, 5)))
                        .reason())
                .isEqualTo(Reason.REQUEST_ID_REUSED);
    }

    @Test
    void anAmendWithTheSameIdDoesNotCompleteACancel() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            writeReport(
                    writer,
                    9,
                    1,
                    ReportType.AMENDED,
                    report -> report.targetRequestId(8).flags().terminal(true));
            writeRejection(writer, 9, Reason.REQUEST_ID_REUSED);
        });
        RequestHandle cancel = session.submit(new Cancel(9, BOND, 8));
        session.send(ORDER);

        assertThat(awaitOutcome(cancel).reason()).isEqualTo(Reason.REQUEST_ID_REUSED);
    }

    @Test
    void aRefusedResendOfAnIdFromBeforeTheSessionHasAnUnknownOutcome() throws Exception {
        Session session = connect(
                SessionListener.NONE, (order, writer) -> writeRejection(writer, order.requestId(), Reason.RATE_LIMIT));
        long newId = session.nextRequestId();
        RequestHandle resend = session.submit(Order.buy(newId - TimeUnit.MINUTES.toMicros(10), BOND, 100, 5));

        assertThatThrownBy(() -> awaitOutcome(resend)).hasMessageContaining("OUTCOME_UNKNOWN");
        assertThat(awaitOutcome(session.submit(Order.buy(newId, BOND, 100, 5))).reason())
                .isEqualTo(Reason.RATE_LIMIT);
    }

    @Test
    void aRefusalOfADeclaredResendIsUnknownAlthoughTheShardLacksItsId() throws Exception {
        Session session = connect(
                SessionListener.NONE, (order, writer) -> writeRejection(writer, order.requestId(), Reason.RATE_LIMIT));

        assertThat(awaitOutcome(session.submit(ORDER)).reason()).isEqualTo(Reason.RATE_LIMIT);
        assertThatThrownBy(() -> awaitOutcome(session.resend(ORDER))).hasMessageContaining("OUTCOME_UNKNOWN");
    }

    @Test
    void aDeclaredResendOfAnUnansweredRequestMakesItsRefusalUnknown() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            if (order.requestId() == 2) {
                writeRejection(writer, 1, Reason.ACCOUNT_DISABLED);
            }
        });
        session.submit(ORDER);
        RequestHandle resend = session.resend(ORDER);
        session.send(Order.buy(2, BOND, 100, 15));

        assertThatThrownBy(() -> awaitOutcome(resend)).hasMessageContaining("OUTCOME_UNKNOWN");
    }

    @Test
    void aResendWithAnotherClientReferenceGetsTheOutcomeThatTheFirstHandleGaveUpOn() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            if (order.requestId() == 2) {
                writeReport(writer, 1, 1, ReportType.FILL, true);
            }
        });
        session.submit(ORDER).getOutcome().cancel(/* mayInterruptIfRunning= */ false);
        RequestHandle resend = session.resend(ORDER.withClientReference(ClientReference.ofOrderId("retry")));
        session.send(Order.buy(2, BOND, 100, 15));

        assertThat(awaitOutcome(resend).type()).isEqualTo(ReportType.FILL);
    }

    @ParameterizedTest
    @CsvSource({"TRUE,true", "FALSE,false"})
    void theOutcomeOfAMassCancelTellsWhetherItWasARepeat(BooleanType repeated, boolean expected) throws Exception {
        Session session = connect(
                SessionListener.NONE,
                (order, writer) -> writer.endFrame(writer.beginFrame(new MassCancelAcceptedEncoder())
                        .requestId(9)
                        .repeated(repeated)));
        RequestHandle massCancel = session.submit(MassCancel.ofAllInstruments(9));
        session.send(ORDER);

        assertThat(awaitOutcome(massCancel).isRepeatedMassCancel()).isEqualTo(expected);
    }

    @Test
    void aResendWaitsForTheFillsThatPrecedeItsStream() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            writeFill(writer, 2, 10, false);
            writeFill(writer, 3, 15, false);
            for (int position = 1; position <= 3; position++) {
                writeFill(writer, position, 5L * position, true);
            }
            writer.endFrame(writer.beginFrame(new ConfirmationEncoder()).position(3));
        });
        RequestHandle handle = session.submit(ORDER);

        assertThat(awaitOutcome(handle).reports()).map(Report::filledQuantity).containsExactly(5L, 10L, 15L);
        assertThat(handle.getConfirmation().get().getFilledQuantity()).isEqualTo(15);
    }

    @Test
    void aResendOfARestingOrderCompletesIfANewFillOvertakesItsRepeatedAnswer() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            writeReport(
                    writer,
                    1,
                    2,
                    ReportType.FILL,
                    report -> report.filledQuantity(5)
                            .remainingQuantity(10)
                            .flags()
                            .queued(true));
            writeRepeatedWait(writer, ReportType.RESTING);
        });

        assertThat(awaitOutcome(session.submit(ORDER)).type()).isEqualTo(ReportType.RESTING);
    }

    @Test
    void aResendOfACancelledOrderCompletes() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            writeStreamPosition(writer, 2);
            writeRepeatedWait(writer, ReportType.QUEUED);
            writeReport(
                    writer,
                    2,
                    2,
                    ReportType.CANCELLED,
                    report -> report.targetRequestId(1)
                            .remainingQuantity(15)
                            .flags()
                            .terminal(true)
                            .duplicate(true));
        });

        assertThat(awaitOutcome(session.submit(ORDER)).type()).isEqualTo(ReportType.CANCELLED);
    }

    @Test
    void everyResendOfARestingOrderCompletes() throws Exception {
        Session session = connect(SessionListener.NONE, (order, writer) -> {
            writeStreamPosition(writer, 1);
            writeRepeatedWait(writer, ReportType.RESTING);
        });

        for (int copy = 0; copy < 3; copy++) {
            assertThat(awaitOutcome(session.submit(ORDER)).type()).isEqualTo(ReportType.RESTING);
        }
    }

    @Test
    void aMoveSendsNoOrderToTheNewSiteIfTheListenerThrows() throws Exception {
        SessionListener listener = new SessionListener() {
            @Override
            public void onRejected(Request request, Reason reason, String detail) {
                throw new IllegalStateException("listener failure");
            }
        };
        CountDownLatch receivedOrders = new CountDownLatch(3);
        Session session = connect(listener, (order, writer) -> receivedOrders.countDown());
        List<RequestHandle> handles = LongStream.rangeClosed(1, 3)
                .mapToObj(id -> session.submit(Order.buy(id, BOND, 100, 5)))
                .toList();
        receivedOrders.await();
        CompletableFuture<Long> firstIdAtNewSite = new CompletableFuture<>();

        try (FakeGateway newSite = new FakeGateway(
                issueCertificate(authority, "localhost"),
                (order, writer) -> firstIdAtNewSite.complete(order.requestId()))) {
            CompletableFuture<?> move = session.moveToSite(newSite.getAddresses(), MovePolicy.ACCEPT_OLDER_STATE);
            session.send(Order.buy(4, BOND, 100, 5));

            assertThat(firstIdAtNewSite.get()).isEqualTo(4);
            assertThat(move.get()).isNotNull();
            handles.forEach(
                    handle -> assertThatThrownBy(() -> awaitOutcome(handle)).hasMessageContaining("OUTCOME_UNKNOWN"));
        }
    }

    private static Outcome awaitOutcome(RequestHandle handle) throws Exception {
        return handle.getOutcome().get(10, TimeUnit.SECONDS);
    }

    private static void writeFill(FrameWriter writer, long position, long filledQuantity, boolean duplicate) {
        writeReport(
                writer,
                1,
                position,
                ReportType.FILL,
                report -> report.filledQuantity(filledQuantity)
                        .remainingQuantity(ORDER.quantity() - filledQuantity)
                        .flags()
                        .terminal(filledQuantity == ORDER.quantity())
                        .duplicate(duplicate));
    }

    private static void writeRepeatedWait(FrameWriter writer, ReportType type) {
        writeReport(
                writer,
                1,
                1,
                type,
                report -> report.remainingQuantity(ORDER.quantity()).flags().duplicate(true));
    }

    private static void writeStreamPosition(FrameWriter writer, long position) {
        StreamPositionsEncoder positions = writer.beginFrame(new StreamPositionsEncoder());
        positions.cursorsCount(1).next().shard((short) 0).putCursor(position, 0, 0);
        writer.endFrame(positions);
    }

    private static void writeRejection(FrameWriter writer, long requestId, Reason reason) {
        writer.endFrame(writer.beginFrame(new RequestRejectedEncoder())
                .requestId(requestId)
                .reason(reason)
                .detail(""));
    }
}
