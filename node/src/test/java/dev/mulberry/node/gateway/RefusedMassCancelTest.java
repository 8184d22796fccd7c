package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader refuses the dealer's next mass cancel of instrument 2, because the disk allowance is used up. */
class RefusedMassCancelTest extends VenueFixture {
    private static final int INSTRUMENT_ID = 2;
    private static final long MASS_CANCEL_ID = 5000;

    @BeforeEach
    void exhaustDiskAllowance() {
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);
        dealer.sendTogether(() -> LongStream.range(10, 10 + 4096).forEach(this::sendMassCancel));
        venue.runMillis(1000);
        assertThat(dealer.reasons).isEmpty();
        dealer.reports.clear();
    }

    @Test
    void leaderRefusesThePostInTransitBehindTheMassCancel() {
        dealer.sendTogether(() -> {
            sendMassCancel(MASS_CANCEL_ID);
            dealer.post(MASS_CANCEL_ID + 1, INSTRUMENT_ID, 30);
        });
        venue.runMillis(30);

        assertThat(dealer.reasons).containsExactly(Reason.DISK_FULL, Reason.OVERLOADED);
    }

    @Test
    void postIsRefusedBeforeTheRetryAndStaysLiveAfterIt() {
        refuseMassCancelAndFreeDisk();
        dealer.post(MASS_CANCEL_ID + 1, INSTRUMENT_ID, 30);
        venue.runMillis(30);
        dealer.sendTogether(() -> {
            sendMassCancel(MASS_CANCEL_ID);
            dealer.post(MASS_CANCEL_ID + 2, INSTRUMENT_ID, 30);
        });
        venue.runMillis(200);

        assertThat(dealer.reasons).containsExactly(Reason.DISK_FULL, Reason.OVERLOADED);
        assertThat(dealer.getReportTypes()).containsExactly(ReportType.POSTED);
    }

    @Test
    void postIsRefusedBeforeTheLastOfManyRetries() {
        dealer.sendTogether(() -> LongStream.range(0, 1100).forEach(index -> sendMassCancel(MASS_CANCEL_ID + index)));
        venue.runMillis(200);
        assertThat(dealer.reasons).hasSize(1100);
        dealer.reasons.clear();
        leader.getNodeContext().getDisk().setDiskNearlyFull(false);

        dealer.sendTogether(() -> LongStream.range(0, 1099).forEach(index -> sendMassCancel(MASS_CANCEL_ID + index)));
        venue.runMillis(200);
        dealer.post(MASS_CANCEL_ID + 1100, INSTRUMENT_ID, 30);
        venue.runMillis(30);

        assertThat(dealer.reasons).containsExactly(Reason.OVERLOADED);
    }

    @Test
    void postRunsOnceTheRetryHasTimedOut() {
        refuseMassCancelAndFreeDisk();
        venue.runMillis((int) TimeUnit.NANOSECONDS.toMillis(RefusedMassCancels.RETRY_TIMEOUT_NANOS));
        dealer.post(MASS_CANCEL_ID + 1, INSTRUMENT_ID, 30);
        venue.runMillis(30);

        assertThat(dealer.getReportTypes()).containsExactly(ReportType.POSTED);
    }

    @Test
    void otherSessionOfTheAccountPostsBeforeTheRetry() {
        FakeClient otherSession = venue.connect("a1", "dealer-1");
        refuseMassCancelAndFreeDisk();
        otherSession.post(MASS_CANCEL_ID + 1, INSTRUMENT_ID, 30);
        venue.runMillis(30);

        assertThat(otherSession.getReportTypes()).containsExactly(ReportType.POSTED);
    }

    private void refuseMassCancelAndFreeDisk() {
        sendMassCancel(MASS_CANCEL_ID);
        venue.runMillis(30);
        assertThat(dealer.reasons).containsExactly(Reason.DISK_FULL);
        leader.getNodeContext().getDisk().setDiskNearlyFull(false);
    }

    private void sendMassCancel(long requestId) {
        dealer.sendMessage(
                new MassCancelEncoder(), request -> request.requestId(requestId).instrumentId(INSTRUMENT_ID));
    }
}
