package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.protocol.MassCancelAcceptedEncoder;
import dev.mulberry.protocol.Reason;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A mass cancel names each earlier request of its session that it might otherwise miss. */
class WithdrawalTest extends SessionFixture {
    private static final long START_CLOCK_ID = 1_800_000_000_000_000L;

    @Test
    void onlyItsOwnReportSettlesAnOrderThatWasLostWithAConnection() {
        startSession(OPTIONS);
        sendOrder(1);
        sendOrder(2);
        sendOrder(3);
        killActiveNode();
        site.getActive().sendReport(1, 1, report -> report.instrumentId(BOND.id() + 1));
        site.getActive().sendReport(2, 1, report -> report.origin((short) 1));
        site.getActive().sendFill(3, 2);

        sendRequest(MassCancel.ofAllInstruments(4));

        assertThat(site.getActive().withdrawnIds).containsExactly(1L, 2L);
    }

    @Test
    void aRelayedMassCancelStillNamesAnOrderThatRestsAfterItsAcceptance() {
        FakeSite otherSite = new FakeSite(1);
        site.otherSites.put("b1", otherSite);
        startSession(OPTIONS);
        sendOrder(1);
        sendRequest(MassCancel.ofAllInstruments(2));
        advanceMillis(3_020);
        otherSite.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(2));
        advanceMillis(5);
        reportResting(1, 1);
        site.getActive().withdrawnIds.clear();

        site.getActive().sendRejection(2, Reason.UNAVAILABLE);
        advanceMillis(200);

        assertThat(site.getActive().massCancelAgesMillis).last().matches(ageMillis -> ageMillis > 0);
        assertThat(site.getActive().withdrawnIds).containsExactly(1L);
    }

    /** The first copy of the mass cancel may have run before the second copy of the order. */
    @Test
    void aResentMassCancelNamesTheResentOrdersThatAreLive() {
        restartAndResendOrders();

        sendRequest(MassCancel.ofAllInstruments(START_CLOCK_ID - 1));

        assertThat(site.getActive().withdrawnIds).containsExactly(START_CLOCK_ID - 4, START_CLOCK_ID - 2);
    }

    @Test
    void aMassCancelOfAnEarlierSessionNamesTheResentOrdersThatAreLive() {
        restartAndResendOrders();

        advanceMillis(1);
        core.repeatMassCancel(MassCancel.ofAllInstruments(START_CLOCK_ID - 1), /* ageNanos= */ 2_000_000_000L);
        advanceMillis(1);

        assertThat(site.getActive().withdrawnIds).containsExactly(START_CLOCK_ID - 4, START_CLOCK_ID - 2);
    }

    /** An earlier session of this process had the order refused, which made its id unsent again. */
    @Test
    void aResentMassCancelNamesARetriedOrderOfThisProcess() {
        UnsentIds unsentIds = new UnsentIds();
        unsentIds.addId(START_CLOCK_ID - 2);
        startSession(OPTIONS);
        core.setStartClockId(START_CLOCK_ID);
        core.setUnsentIds(unsentIds);
        sendOrder(START_CLOCK_ID - 2);

        sendRequest(MassCancel.ofAllInstruments(START_CLOCK_ID - 1));

        assertThat(site.getActive().withdrawnIds).containsExactly(START_CLOCK_ID - 2);
    }

    /** Such an order may follow the first copy of the mass cancel. */
    @Test
    void aResentMassCancelNamesNoOrderOfAnotherIdSequence() {
        startSession(OPTIONS);
        core.setStartClockId(START_CLOCK_ID);
        sendOrder(1);
        reportResting(1, 1);
        sendOrder(1);

        sendRequest(MassCancel.ofAllInstruments(START_CLOCK_ID - 1));

        assertThat(site.getActive().withdrawnIds).isEmpty();
    }

    @Test
    void aNewMassCancelNamesNoResentOrder() {
        restartAndResendOrders();

        sendRequest(MassCancel.ofAllInstruments(START_CLOCK_ID + 1));

        assertThat(site.getActive().withdrawnIds).isEmpty();
    }

    @Test
    void unansweredMassCancelsNameEachRequestOnce() {
        loseOrdersAndSendMassCancels(/* massCancelCount= */ 100);
        assertThat(site.getActive().withdrawnIds).containsExactly(1L, 2L);

        LongStream.range(10, 110).forEach(this::acceptMassCancel);

        assertThat(site.getActive().massCancelAgesMillis).hasSize(100);
    }

    @Test
    void aNewConnectionNamesEachRequestAheadOfItsResendAndOfTheMassCancels() {
        loseOrdersAndSendMassCancels(/* massCancelCount= */ 100);
        advanceMillis(1_000);

        killActiveNode();
        advanceMillis(1_000);

        assertThat(site.getActive().withdrawnIds).containsExactly(1L, 2L, 1L, 2L);
    }

    @Test
    void aMassCancelThatReliedOnRefusedNamesIsSentAgainWithThem() {
        loseOrdersAndSendMassCancels(/* massCancelCount= */ 3);
        site.getActive().sendRejection(10, Reason.OUTCOME_UNKNOWN);

        acceptMassCancel(11);
        acceptMassCancel(12);

        assertThat(site.getActive().withdrawnIds).containsExactly(1L, 2L, 1L, 2L);
        assertThat(site.getActive().massCancelAgesMillis).hasSize(5);
    }

    @Test
    void aMassCancelThatIsAcceptedAheadOfTheOneWithItsNamesIsSentAgainWithThem() {
        loseOrdersAndSendMassCancels(/* massCancelCount= */ 2);

        acceptMassCancel(11);
        acceptMassCancel(11);

        assertThat(site.getActive().withdrawnIds).containsExactly(1L, 2L, 1L, 2L);
        assertThat(site.getActive().massCancelAgesMillis).hasSize(3);
    }

    /** Loses orders 1 and 2 with a connection, and then sends mass cancels with ids from 10. */
    private void loseOrdersAndSendMassCancels(int massCancelCount) {
        startSession(OPTIONS);
        sendOrder(1);
        sendOrder(2);
        killActiveNode();
        LongStream.range(10, 10 + massCancelCount)
                .forEach(requestId -> sendRequest(MassCancel.ofAllInstruments(requestId)));
    }

    private void acceptMassCancel(long requestId) {
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(requestId));
        advanceMillis(2);
    }

    /** Of the three orders, one rests, one fills and one stays unanswered. */
    private void restartAndResendOrders() {
        startSession(OPTIONS);
        core.setStartClockId(START_CLOCK_ID);
        for (int offset = 4; offset >= 2; offset--) {
            sendOrder(START_CLOCK_ID - offset);
        }
        reportResting(START_CLOCK_ID - 4, 1);
        site.getActive().sendFill(START_CLOCK_ID - 3, 2);
    }
}
