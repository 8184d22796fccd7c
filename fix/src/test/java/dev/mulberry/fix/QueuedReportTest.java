package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.fix.session.SessionId;
import dev.mulberry.protocol.AccountRole;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the gateway stores while a report of the venue is still queued. */
@Timeout(180)
class QueuedReportTest extends SharedVenueFixture {
    private GatewayContext context;
    private SessionId sessionId;
    private FixClient dealer;
    private String bond;

    @BeforeEach
    void postOffer() throws Exception {
        context = venue.getContext(0);
        bond = venue.addInstrument();
        sessionId = new SessionId(venue.addAccount(AccountRole.DEALER), /* dropCopy= */ false);
        dealer = venue.logOn(0, sessionId.account(), "");
        // The periodic token is saved after 1 s and after 11 s.
        Thread.sleep(1_500);
        dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
        dealer.expectMessage("150=0");
    }

    @AfterEach
    void closeClient() throws Exception {
        dealer.close();
    }

    @Test
    void disconnectThatDropsAReportStoresATokenForTheEarlierReports() throws Exception {
        long previousPositionSum = context.eventLoop()
                .submit(() -> {
                    // This task blocks the event loop, so the fill stays in the report queue.
                    venue.buyAtAnyPrice(0, bond, 1);
                    Thread.sleep(1_000);
                    long positionSum = sumDeliveredPositions();
                    context.commit().runStep(context.connections().get(sessionId)::disconnect);
                    return positionSum;
                })
                .get();

        assertThat(waitUntil(() -> sumDeliveredPositions() > previousPositionSum))
                .as("the token has advanced")
                .isTrue();
        dealer.logOn(venue.openSocket(0), FixVenue.PASSWORD_FIELD).expectMessage("35=A");
        dealer.expectMessage("150=F|32=1|14=1");
        dealer.expectMessage("35=AE|32=1");
    }

    private long sumDeliveredPositions() {
        ResumeToken token =
                context.peekSessionState(sessionId).cursor().readResumePoint().token();
        return token.getDeliveredCursor(0).getPosition(0)
                + token.getDeliveredCursor(1).getPosition(0);
    }

    /** Returns whether {@code condition}, which runs on the gateway's event loop, becomes true within 2 s. */
    private boolean waitUntil(Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plusSeconds(2);
        while (!context.eventLoop().submit(condition).get()) {
            if (Instant.now().isAfter(deadline)) {
                return false;
            }
            Thread.sleep(20);
        }
        return true;
    }
}
