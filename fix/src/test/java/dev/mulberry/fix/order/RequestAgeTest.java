package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The age that a message has at its arrival stays with its request. */
class RequestAgeTest extends OrderEntryTestBase {
    private static final String SENT_20_SECONDS_AGO = "122=20300102-03:03:45|";
    private static final String TERMS = "55=BOND|54=1|40=2|44=99|38=100";

    RequestAgeTest() {
        super(AccountRole.TRADER);
    }

    @Test
    void itCountsAtEachLogon() throws IOException {
        session.receiveRequest("D", SENT_20_SECONDS_AGO + "11=order|" + TERMS);
        Order order = session.takeRequest(Order.class);

        session.logReport(order, ReportType.RESTING);

        session.advanceClock(Duration.ofSeconds(6));
        session.restartGateway();
        session.expectNoRequest();

        session.advanceClock(Duration.ofSeconds(6));
        session.restartGateway();
        assertThat(session.takeRequest(Cancel.class).targetRequestId()).isEqualTo(order.requestId());
    }

    @Test
    void theWaitForTheCommitCounts() {
        session.receiveRequestAndStall("D", SENT_20_SECONDS_AGO + "11=order|" + TERMS, Duration.ofMillis(200));

        session.takeRequest(Order.class);
        assertThat(session.getLastSentAge()).isGreaterThanOrEqualTo(Duration.ofMillis(20_200));
    }

    @Test
    void aReplacementHasTheAgeOfItsReplace() {
        session.receiveRequest("D", "11=order|" + TERMS);
        session.deliverReport(session.takeRequest(Order.class), ReportType.RESTING);
        session.receiveRequest("G", SENT_20_SECONDS_AGO + "11=replace|41=order|" + TERMS);
        session.advanceClock(Duration.ofSeconds(6));

        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);

        session.takeRequest(Order.class);
        assertThat(session.getLastSentAge().toSeconds()).isEqualTo(26);
    }
}
