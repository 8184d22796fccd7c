package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.fix.loop.PagedTasks;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.order.FixOrder.State;
import dev.mulberry.fix.recovery.RestoreGuard;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Store;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sequences of answers that a real venue produces only in a race. */
class ReportTranslatorTest {
    private static final long CANCEL_ID = 5;
    private static final long MASS_CANCEL_ID = 10;
    private static final Terms FIRST_BOND_TERMS = createTerms(0);
    private static final Terms SECOND_BOND_TERMS = createTerms(1);

    private final List<String> sentMessages = new ArrayList<>();

    private Store store;
    private OrderStore orders;
    private ReportTranslator translator;

    @BeforeEach
    void openStore(@TempDir Path directory) throws IOException {
        store = new Store(directory);
        orders = new OrderStore(store, "session");
        VenueRequests venue = new VenueRequests(/* venue= */ null, orders, /* commit= */ null, /* memory= */ null);
        Consumer<OutboundMessage> output =
                message -> sentMessages.add(message.formatMessage("").replace('\u0001', '|'));
        SiteNotices sites = new SiteNotices();
        translator = new ReportTranslator(
                orders,
                venue,
                new PendingQuotes(orders, venue, /* venueSession= */ null, sites, /* reportSteps= */ null, output),
                new RestoreGuard(new SessionProperties(store, "session"), orders),
                sites,
                output);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    /** Its reports may be lost with the site, and the next logon repeats only the cancels that are pending. */
    @Test
    void anAcceptedMassCancelMakesTheCancelOfEveryOrderPending() {
        addAcknowledgedOrder(1, FIRST_BOND_TERMS);
        addAcknowledgedOrder(2, SECOND_BOND_TERMS);

        acceptMassCancel(/* scope= */ null);

        assertThat(listPendingCancelIds()).containsExactlyInAnyOrder(1L, 2L);
        assertThat(sentMessages)
                .filteredOn(message -> message.contains("|150=6|"))
                .hasSize(2);
    }

    @Test
    void aMassCancelOfOneInstrumentExcludesTheOthers() {
        addAcknowledgedOrder(1, FIRST_BOND_TERMS);
        addAcknowledgedOrder(2, SECOND_BOND_TERMS);

        acceptMassCancel(SECOND_BOND_TERMS);

        assertThat(listPendingCancelIds()).containsExactly(2L);
    }

    @Test
    void aMassCancelExcludesLaterAndUnacknowledgedOrders() {
        orders.saveOrder(FixOrder.createPending(1, "unacknowledged", FIRST_BOND_TERMS, null));
        addAcknowledgedOrder(MASS_CANCEL_ID + 1, FIRST_BOND_TERMS);

        acceptMassCancel(/* scope= */ null);

        assertThat(listPendingCancelIds()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"CANCEL", "REPLACE"})
    void theReportsOfASecondCopyDoNotAnswerACancelAgain(FixRequest.Kind kind) {
        FixOrder order =
                FixOrder.createPending(1, "order", FIRST_BOND_TERMS, null).withState(State.ACCEPTED);
        FixOrder answeredOrder = orders.saveOrder(
                kind == FixRequest.Kind.CANCEL
                        ? order.withState(State.CANCELLED)
                        : order.withReplacement(CANCEL_ID + 1, "cancel", FIRST_BOND_TERMS));
        addAnsweredCancel(kind, order.id());

        translator.onReport(createCancelReport(ReportType.CANCEL_PENDING, order.id()));
        translator.onReport(createCancelReport(ReportType.CANCELLED, order.id()));

        assertThat(sentMessages).isEmpty();
        assertThat(orders.findOrder(order.id())).contains(answeredOrder);
    }

    @Test
    void aCancelThatRunsAfterItsRejectionStillEndsTheOrder() {
        addAcknowledgedOrder(1, FIRST_BOND_TERMS);
        addAnsweredCancel(FixRequest.Kind.CANCEL, 1);

        translator.onReport(createCancelReport(ReportType.CANCELLED, 1));

        assertThat(sentMessages).singleElement().asString().contains("|150=4|", "|11=order-1|");
    }

    private void addAnsweredCancel(FixRequest.Kind kind, long orderId) {
        orders.addRequest(new FixRequest(CANCEL_ID, kind, "cancel", 0, orderId, orderId, FIRST_BOND_TERMS));
        orders.closeRequest(CANCEL_ID);
    }

    private void addAcknowledgedOrder(long id, Terms terms) {
        orders.saveOrder(FixOrder.createPending(id, "order-" + id, terms, null)
                .withTermsEvent(new EventId(0, 0, id), /* timestamp= */ 1));
    }

    private void acceptMassCancel(Terms scope) {
        orders.addRequest(new FixRequest(MASS_CANCEL_ID, FixRequest.Kind.MASS_CANCEL, "cancel", 0, 0, 0, scope));
        PagedTasks.runAllPages(translator.onMassCancelAccepted(MASS_CANCEL_ID));
    }

    private List<Long> listPendingCancelIds() {
        return PagedTasks.collectRows(orders::scanOpenOrders).stream()
                .filter(order -> order.state() == State.PENDING_CANCEL)
                .map(FixOrder::id)
                .toList();
    }

    private static Report createCancelReport(ReportType type, long targetRequestId) {
        UnsafeBuffer buffer = new UnsafeBuffer(
                new byte[ExecutionReportEncoder.BLOCK_LENGTH + ExecutionReportEncoder.counterpartyFirmHeaderLength()]);
        new ExecutionReportEncoder()
                .wrap(buffer, 0)
                .reportType(type)
                .side(Side.SELL)
                .requestId(CANCEL_ID)
                .targetRequestId(targetRequestId);
        return Report.copyOf(new ExecutionReportDecoder()
                .wrap(buffer, 0, ExecutionReportDecoder.BLOCK_LENGTH, ExecutionReportDecoder.SCHEMA_VERSION));
    }

    private static Terms createTerms(int instrumentId) {
        return new Terms(
                new Instrument(instrumentId, "BOND" + instrumentId, 0), Side.SELL, 1, 10, 0, TimeInForce.DAY, null);
    }
}
