package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.EventId;
import dev.mulberry.fix.FixOrder.State;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mass cancel is accepted, and none of its reports arrives. The next logon repeats only the cancels that are pending. */
class ReportTranslatorTest {
    private static final long MASS_CANCEL_ID = 10;
    private static final Terms FIRST_BOND_TERMS = createTerms(0);
    private static final Terms SECOND_BOND_TERMS = createTerms(1);

    private final List<String> sentMessages = new ArrayList<>();

    private Store store;
    private OrderStore orders;

    @BeforeEach
    void openStore(@TempDir Path directory) throws IOException {
        store = new Store(directory);
        orders = new OrderStore(store, "session");
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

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
        orders.saveOrder(FixOrder.createPending(1, "unacknowledged", FIRST_BOND_TERMS));
        addAcknowledgedOrder(MASS_CANCEL_ID + 1, FIRST_BOND_TERMS);

        acceptMassCancel(/* scope= */ null);

        assertThat(listPendingCancelIds()).isEmpty();
    }

    private void addAcknowledgedOrder(long id, Terms terms) {
        orders.saveOrder(FixOrder.createPending(id, "order-" + id, terms).withTermsEvent(new EventId(0, 0, id)));
    }

    private void acceptMassCancel(Terms scope) {
        orders.addRequest(new FixRequest(MASS_CANCEL_ID, FixRequest.Kind.MASS_CANCEL, "cancel", 0, 0, 0, scope));
        ReportTranslator translator = new ReportTranslator(
                orders,
                /* venue= */ null,
                outbound -> sentMessages.add(outbound.message().toString().replace('\u0001', '|')));
        translator.onMassCancelAccepted(MASS_CANCEL_ID);
    }

    private List<Long> listPendingCancelIds() {
        return orders.listOpenOrders().stream()
                .filter(order -> order.state() == State.PENDING_CANCEL)
                .map(FixOrder::id)
                .toList();
    }

    private static Terms createTerms(int instrumentId) {
        return new Terms(new Instrument(instrumentId, "BOND" + instrumentId, 0), Side.SELL, 1, 10, 0, TimeInForce.DAY);
    }
}
