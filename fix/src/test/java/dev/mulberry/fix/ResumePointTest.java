package dev.mulberry.fix;

import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.fix.recovery.ReportCursor;
import dev.mulberry.fix.session.SessionId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The stored position of a session is never behind what its client has been told, whenever its last token was saved.
 */
@Timeout(180)
class ResumePointTest extends SharedVenueFixture {
    private static final long ALL_SHARDS = 0b11;
    private static final String BOOK_REQUEST = "262=book|263=0|264=1|267=1|269=1|146=1|";

    /** A stream that starts later skips fills, and a replay from the beginning fails once history has been archived. */
    @Test
    void aFirstLogonIsStoredWithTheStartOfEveryStream() throws Exception {
        SessionId id = new SessionId(venue.addAccount(AccountRole.OPERATOR), /* dropCopy= */ true);

        venue.logOn(0, id.account(), "50=DROPCOPY|").close();

        assertThat(readResumePoint(id).replayedShardMask() & ALL_SHARDS).isZero();
    }

    /** Otherwise a session with short connections keeps its first token, until that has expired. */
    @Test
    void aLogoutStoresATokenThatCoversTheLastReport() throws Exception {
        SessionId id = new SessionId(venue.addAccount(AccountRole.TRADER), /* dropCopy= */ false);
        String bond = venue.addInstrument();
        try (FixClient trader = venue.logOn(0, id.account(), "")) {
            long firstPositionSum = sumDeliveredPositions(id);
            trader.sendRequest("D", "11=order|54=1|40=2|44=100|38=10|" + bond);
            trader.expectMessage("150=0");

            trader.sendMessage("5", "58=done");
            trader.expectMessage("35=5");

            assertThat(sumDeliveredPositions(id)).isGreaterThan(firstPositionSum);
        }
    }

    @Test
    void briefConnectionsWithoutALogoutAdvanceTheToken() throws Exception {
        SessionId id = new SessionId(venue.addAccount(AccountRole.TRADER), /* dropCopy= */ false);
        String bond = venue.addInstrument();
        FixClient previous = venue.logOn(0, id.account(), "");
        previous.close();
        long firstPositionSum = sumDeliveredPositions(id);

        for (int index = 0; index < 5; index++) {
            awaitDisconnect(id);
            try (FixClient trader = new FixClient(id.account(), "").discardCopiesOf(previous)) {
                previous = trader;
                trader.logOn(venue.openSocket(0), "141=Y|" + PASSWORD_FIELD).expectMessage("35=A");
                trader.sendRequest("D", "11=order" + index + "|54=1|40=2|44=100|38=10|" + bond);
                trader.expectMessage("150=0");
            }
        }

        assertThat(sumDeliveredPositions(id)).isGreaterThan(firstPositionSum);
    }

    private void awaitDisconnect(SessionId id) throws Exception {
        GatewayContext context = venue.getContext(0);
        while (context.eventLoop()
                .submit(() -> context.connections().containsKey(id))
                .get()) {
            Thread.sleep(5);
        }
    }

    private long sumDeliveredPositions(SessionId id) throws Exception {
        ResumeToken token = readResumePoint(id).token();
        return token.getDeliveredCursor(0).getPosition(0)
                + token.getDeliveredCursor(1).getPosition(0);
    }

    private ReportCursor.ResumePoint readResumePoint(SessionId id) throws Exception {
        GatewayContext context = venue.getContext(0);
        return CompletableFuture.supplyAsync(
                        () -> context.peekSessionState(id).cursor().readResumePoint(), context.eventLoop())
                .get();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovedSessionReadsNoBookOlderThanItsLastReportOrBook(boolean readsBook) throws Exception {
        String bond = venue.addInstrument();
        venue.crashAndRestartGateway(2, 2);
        try (FixClient dealer = venue.logOn(2, venue.addAccount(AccountRole.DEALER), "");
                FixClient trader = venue.logOn(2, venue.addAccount(AccountRole.TRADER), "")) {
            dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
            dealer.expectMessage("150=0");
            venue.awaitOffer(0, bond, "100");
            // The periodic token is saved after 1 s and after 11 s.
            Thread.sleep(1_500);
            venue.getCluster().applyFault(Fault.parse("partition", "c", ""));
            dealer.sendRequest("G", "11=reprice|41=offer|54=2|40=2|44=105|38=900|" + bond);
            dealer.expectMessage("150=5");
            if (readsBook) {
                trader.sendMessage("V", BOOK_REQUEST + bond);
                trader.expectMessage("35=W|270=105");
            }

            venue.crashAndRestartGateway(2, 0);
            FixClient moved = readsBook ? trader : dealer;
            moved.logOn(venue.openSocket(2), PASSWORD_FIELD).expectMessage("35=A");

            moved.sendMessage("V", BOOK_REQUEST + bond);
            assertThat(moved.expectMessage("35=Y")).contains("NOT_CAUGHT_UP");
        } finally {
            venue.getCluster().applyFault(Fault.parse("heal", "c", ""));
        }
    }
}
