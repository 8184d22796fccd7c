package dev.mulberry.client.session;

import static dev.mulberry.protocol.Protocol.NO_SENDER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.MassCancelAcceptedEncoder;
import dev.mulberry.protocol.ReportType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sender id of a session's mass cancels, and their repeats at another site. */
class MassCancelSenderTest extends SessionFixture {
    private final FakeSite siteB = new FakeSite(1);

    @BeforeEach
    void startSessionWithAnotherSite() {
        site.otherSites.put("b1", siteB);
        startSession(OPTIONS);
    }

    @Test
    void onlyARisingIdHasTheSenderAndEachResendKeepsThatChoice() {
        sendRequest(MassCancel.ofAllInstruments(5));
        sendRequest(new MassCancel(4, BOND));
        sendRequest(MassCancel.ofAllInstruments(6));
        long senderId = site.getActive().senderIds.get(0);
        assertThat(senderId).isPositive();
        assertThat(site.getActive().senderIds).containsExactly(senderId, NO_SENDER_ID, senderId);

        killActiveNode();

        assertThat(site.getActive().requestIds).containsExactly(4L, 5L, 6L);
        assertThat(site.getActive().senderIds).containsExactly(NO_SENDER_ID, senderId, senderId);
        assertThat(site.getActive().massCancelAgesMillis).containsOnly(-1L);
    }

    @Test
    void aRepeatedMassCancelNamesNoRequestOfAnotherIdSequence() {
        long massCancelId = 2_000_000_000L;
        core.repeatMassCancel(MassCancel.ofAllInstruments(massCancelId), /* ageNanos= */ 0);
        acceptMassCancel(massCancelId, BooleanType.TRUE);
        sendOrder(1_000_000_000L);
        sendOrder(massCancelId - 1);

        killActiveNode();

        assertThat(site.getActive().withdrawnIds).containsOnly(massCancelId - 1);
    }

    @Test
    void aRelayedCopyHasTheSenderOfItsOriginal() {
        sendRequest(MassCancel.ofAllInstruments(5));
        advanceMillis(3_020);

        assertThat(siteB.getActive().senderIds)
                .isEqualTo(site.getActive().senderIds)
                .doesNotContain(NO_SENDER_ID);
    }

    @Test
    void aMoveRepeatsEachMassCancelThatNoOtherSupersedesBeforeAnyNewRequest() {
        core.repeatMassCancel(MassCancel.ofAllInstruments(10), /* ageNanos= */ 0);
        acceptMassCancel(10, BooleanType.TRUE);
        for (long requestId : List.of(11L, 12L)) {
            sendRequest(MassCancel.ofAllInstruments(requestId));
            acceptMassCancel(requestId, BooleanType.FALSE);
        }
        long senderId = site.getActive().senderIds.get(1);

        core.moveToSite(siteB, MovePolicy.ACCEPT_OLDER_STATE);
        sendOrder(1);
        advanceMillis(10);

        assertThat(siteB.getActive().requestIds).containsExactly(10L, 12L, 1L);
        assertThat(siteB.getActive().senderIds).containsExactly(NO_SENDER_ID, senderId);
        assertThat(siteB.getActive().massCancelAgesMillis).containsOnly(1L);
        assertEvents("accepted 11", "accepted 12");
    }

    @Test
    void eachMassCancelOfAnEarlierSessionIsSentAndEightOfAScopeAreKept() {
        for (long requestId = 1; requestId <= 10; requestId++) {
            core.repeatMassCancel(MassCancel.ofAllInstruments(requestId), /* ageNanos= */ 0);
            acceptMassCancel(requestId, BooleanType.TRUE);
        }
        assertThat(site.getActive().requestIds).hasSize(10);

        killActiveNode();

        assertThat(site.getActive().requestIds)
                .isEqualTo(LongStream.rangeClosed(3, 10).boxed().toList());
    }

    @Test
    void theListenerLearnsOfARepeatUnlessTheIdIsNew() {
        generateIds(2);
        for (long requestId : List.of(1L, 2L)) {
            sendRequest(MassCancel.ofAllInstruments(requestId));
            acceptMassCancel(requestId, BooleanType.TRUE);
        }

        assertEvents("accepted as a repeat 1", "accepted 2");
    }

    /** The relayed copy can reach the first site ahead of the order, and its names can be lost with the other site. */
    @Test
    void aRelayedMassCancelIsAcceptedOnlyOnceItsOwnSiteHasItsNames() {
        sendOrder(1);
        sendRequest(MassCancel.ofAllInstruments(2));
        advanceMillis(3_020);
        reportResting(1, 1);
        acceptMassCancel(2, BooleanType.FALSE);
        assertEvents("RESTING 1");
        assertThat(site.getActive().withdrawnIds).containsExactly(1L);

        acceptMassCancel(2, BooleanType.FALSE);

        assertEvents("RESTING 1", "accepted 2");
    }

    /** The application may resend it at the former site, as it would after any unknown outcome. */
    @Test
    void anUnsentOrderWhoseOutcomeAMoveMakesUnknownIsWithdrawnAtAllSites() {
        Arrays.fill(site.nodeStates, FakeSite.NodeState.DOWN);
        advanceMillis(20_000);
        sendOrder(1);
        sendRequest(MassCancel.ofAllInstruments(2));

        core.moveToSite(siteB, MovePolicy.ACCEPT_OLDER_STATE);
        advanceMillis(10);

        assertEvents("OUTCOME_UNKNOWN 1");
        assertThat(siteB.getActive().idsWithdrawnAtAllSites).containsOnly(1L);
    }

    @Test
    void anOrderOfTheFormerSiteIsNamedUntilItIsCancelled() {
        sendOrder(1);
        core.moveToSite(siteB, MovePolicy.ACCEPT_OLDER_STATE);
        site = siteB;
        advanceMillis(10);
        sendRequest(MassCancel.ofAllInstruments(2));
        acceptMassCancel(2, BooleanType.FALSE);
        site.getActive()
                .sendReport(
                        1,
                        1,
                        report -> report.reportType(ReportType.RESTING)
                                .price(100)
                                .remainingQuantity(10)
                                .flags()
                                .terminal(false));
        killActiveNode();
        assertThat(site.getActive().withdrawnIds).containsOnly(1L);

        site.getActive()
                .sendReport(
                        2, 2, report -> report.reportType(ReportType.CANCELLED).targetRequestId(1));
        advanceMillis(2_000);
        killActiveNode();

        assertThat(site.getActive().requestIds).containsExactly(2L);
        assertThat(site.getActive().withdrawnIds).isEmpty();
    }

    @Override
    public void onMassCancelAccepted(Request request, boolean repeated) {
        events.add((repeated ? "accepted as a repeat " : "accepted ") + request.requestId());
    }

    private void acceptMassCancel(long requestId, BooleanType repeated) {
        advanceMillis(1);
        site.getActive()
                .sendMessage(
                        new MassCancelAcceptedEncoder(),
                        accepted -> accepted.requestId(requestId).repeated(repeated));
        advanceMillis(2);
    }
}
