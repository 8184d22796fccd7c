package dev.mulberry.node.gateway;

import static dev.mulberry.protocol.ReportType.CANCELLED;
import static dev.mulberry.protocol.ReportType.CANCEL_PENDING;
import static dev.mulberry.protocol.ReportType.FILL;
import static dev.mulberry.protocol.ReportType.POSTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AmendEncoder;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DealerWritesTest extends VenueFixture {
    private final FakeClient remoteTrader = venue.connect("b1", "trader-2");

    @Test
    void aFirstAnswerIsWrittenAtOnceAndAnotherSitesFillWithinItsDelay() {
        dealer.post(2, 1, 300);
        remoteTrader.buy(1, 0, 1);
        venue.runMillis(3);
        assertThat(dealer.getReportTypes()).containsExactly(POSTED, POSTED);

        dealer.cancel(3, 1, 2);
        venue.runMillis(3);
        assertThat(dealer.getReportTypes()).contains(CANCEL_PENDING);

        venue.runMillis(15);
        assertThat(dealer.getReportTypes()).contains(FILL, CANCELLED);
    }

    /** One of 400 dealers at the peak: 150 requests and 375 fills per second. */
    @Test
    void mostOfABusyDealersReportsShareAWrite() {
        List<FakeClient> traders = List.of(trader, remoteTrader, venue.connect("c1", "trader-3"));
        SplittableRandom random = new SplittableRandom(1);
        long requestId = 3;
        for (int millis = 1; millis <= 10_000; millis++) {
            if (random.nextInt(1000) < 375) {
                traders.get(random.nextInt(3)).buy(millis, 0, 1);
            }
            if (random.nextInt(1000) < 150) {
                sendDealerRequest(++requestId);
            }
            venue.runMillis(1);
        }

        assertThat(dealer.writeCount).isLessThan(dealer.reports.size() * 48 / 100);
    }

    /** Posts, reprices twice and cancels in turn. */
    private void sendDealerRequest(long requestId) {
        long postingId = requestId & ~3;
        switch ((int) (requestId - postingId)) {
            case 0 -> dealer.post(requestId, 1, 300);
            case 3 -> dealer.cancel(requestId, 1, postingId);
            default ->
                dealer.sendMessage(
                        new AmendEncoder(),
                        amend -> amend.requestId(requestId)
                                .instrumentId(1)
                                .targetRequestId(postingId)
                                .price(requestId));
        }
    }
}
