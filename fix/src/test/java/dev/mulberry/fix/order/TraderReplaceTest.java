package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test starts with a resting order of 100 at 99, and a replace to 101 whose cancel is unanswered. */
class TraderReplaceTest extends OrderEntryTestBase {
    private Order order;
    private Cancel cancel;

    TraderReplaceTest() {
        super(AccountRole.TRADER);
    }

    @BeforeEach
    void sendReplace() {
        session.receiveRequest("D", "11=order|55=BOND|54=1|40=2|44=99|38=100");
        order = session.takeRequest(Order.class);
        session.deliverReport(order, ReportType.RESTING);
        session.expectMessages("150=0");
        session.receiveRequest("G", "11=replace|41=order|55=BOND|54=1|40=2|44=101|38=100");
        cancel = session.takeRequest(Cancel.class);
    }

    /** A mass cancel or cancel-on-disconnect may have run meanwhile, and found nothing to end. */
    @Test
    void aReplaceOfAnEarlierConnectionIsNotPlaced() throws IOException {
        session.restartGateway();

        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);

        expectReplaceAborted();
    }

    @Test
    void aReplacementThatAnEarlierConnectionDidNotDeliverIsNotResent() throws IOException {
        Order replacement = placeReplacement();

        session.restartGateway();

        Cancel withdrawal = session.takeRequest(Cancel.class);
        assertThat(withdrawal.targetRequestId()).isEqualTo(replacement.requestId());
        session.deliverReport(withdrawal, ReportType.CANCELLED);
        expectReplaceAborted();
    }

    @Test
    void aLateCancelOfTheReplacedVersionLeavesTheReplacementLive() {
        Order replacement = placeReplacement();
        session.deliverReport(replacement, ReportType.RESTING);
        session.expectMessages("150=5");
        Cancel operatorCancel = new Cancel(1, order.instrument(), order.requestId());

        session.deliverReport(operatorCancel, ReportType.CANCEL_PENDING);
        session.deliverReport(operatorCancel, ReportType.CANCELLED);
        session.deliverFill(replacement, 10);

        session.expectMessages("150=F|39=1");
    }

    @Test
    void aReplaceWhoseCancelTookOver30SecondsIsNotPlaced() {
        session.advanceClock(Duration.ofSeconds(31));

        session.deliverReport(cancel, ReportType.CANCELLED);

        expectReplaceAborted();
    }

    @Test
    void aReplaceIsAcknowledgedOnceTheVenueHasAcceptedIt() {
        session.deliverFill(order, 10);
        Order replacement = placeReplacement();
        session.expectMessages("150=F|11=order|39=E");

        session.deliverFill(replacement, 20);
        session.deliverReport(replacement, ReportType.RESTING);

        session.expectMessages("150=5|11=replace|41=order|44=101|38=100|151=90|39=1", "150=F|11=replace|151=70");
    }

    /** A mass cancel covers up to 1 s after its own timestamp in the log of another site. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1"})
    void aReplacementAtAnotherSiteIsDatedAfterEarlierMassCancels(int site, int expectedDelaySeconds)
            throws IOException {
        Order replaced = placeReplacement();
        session.deliverReport(replaced, ReportType.RESTING);
        session.moveGateway(site);
        session.advanceClock(Duration.ofSeconds(10));
        session.receiveRequest("G", "11=second|41=replace|55=BOND|54=1|40=2|44=102|38=100");

        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);

        assertThat(session.takeRequest(Order.class).replacedTimestamp())
                .isEqualTo(TimeUnit.MICROSECONDS.toNanos(replaced.requestId())
                        + TimeUnit.SECONDS.toNanos(expectedDelaySeconds));
    }

    @Test
    void aReplacementThatTheVenueRejectsIsNotAcknowledged() {
        session.rejectRequest(placeReplacement(), Reason.QUANTITY_LIMIT);

        session.expectMessages(
                "150=4|11=order|44=99|58=QUANTITY_LIMIT", "35=9|11=replace|39=4|434=2|58=QUANTITY_LIMIT");
    }

    @Test
    void aCancelBehindAnUnansweredReplacementEndsItAndBothAreAnswered() {
        Order replacement = placeReplacement();
        session.receiveRequest("F", "11=cancel|41=order|55=BOND|54=1");
        Cancel secondCancel = session.takeRequest(Cancel.class);

        session.deliverReport(replacement, ReportType.RESTING);
        session.deliverReport(secondCancel, ReportType.CANCELLED);

        assertThat(secondCancel.targetRequestId()).isEqualTo(replacement.requestId());
        session.expectMessages("150=5|11=replace", "150=4|11=cancel|41=replace");
    }

    @Test
    void theRejectionOfADuplicateNamesItsOwnClOrdIdAfterAReplace() {
        session.deliverReport(placeReplacement(), ReportType.RESTING);

        session.receiveRequest("D", "11=order|55=BOND|54=1|40=2|44=99|38=100");

        session.expectMessages("150=5|11=replace", "150=8|103=6|11=order");
    }

    private Order placeReplacement() {
        session.deliverReport(cancel, ReportType.CANCELLED);
        return session.takeRequest(Order.class);
    }

    private void expectReplaceAborted() {
        session.expectNoRequest();
        session.expectMessages("150=4|11=order", "35=9|11=replace|39=4|434=2");
    }
}
