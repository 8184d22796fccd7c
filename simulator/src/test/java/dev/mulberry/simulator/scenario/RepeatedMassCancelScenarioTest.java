package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A session sends mass cancels at site a, which is cut off. Another process sends one of them again. */
class RepeatedMassCancelScenarioTest extends Scenario {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void copyOfAnEarlierMassCancelSparesWhatItsSessionPlacedAfterALaterOne(int copySite, boolean isResend) {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        Fault partition = dropMessages(Links.around("a"));
        MassCancel earlier = sendMassCancel(dealer);
        sendMassCancel(dealer);
        dealer.moveToSite("b", MovePolicy.ACCEPT_OLDER_STATE);
        runForMillis(1000);
        postOffer(dealer, 900);

        SessionDriver otherProcess = connectOtherProcess(copySite);
        if (isResend) {
            otherProcess.resendRequest(earlier);
        } else {
            otherProcess.repeatMassCancel(earlier);
        }
        runForMillis(1000);
        partition.heal();
        runForMillis(5000);

        assertThat(listEvents("b", EventType.CANCEL_PENDING)).isEmpty();
        assertThat(buy(connectTrader("b"), 900)).isEqualTo(900);
    }

    @Test
    void copyOfTheLatestMassCancelEndsEarlierPostingsAndSupersedesItsPredecessors() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        dealer.setLastRequestId(100);
        SimulatedClient successor = simulation.connectAccount(dealer.getAccount(), "b");
        runForMillis(500);
        postOffer(successor, 900);
        Fault partition = dropMessages(Links.around("a"));
        sendMassCancel(dealer);
        MassCancel latest = sendMassCancel(dealer);

        connectOtherProcess(1).repeatMassCancel(latest);
        runForMillis(1000);
        assertThat(listEvents("b", EventType.CANCEL_PENDING)).isNotEmpty();
        successor.setLastRequestId(200);
        postOffer(successor, 600);
        partition.heal();
        runForMillis(5000);

        assertThat(buy(connectTrader("b"), 600)).isEqualTo(600);
    }

    private MassCancel sendMassCancel(SimulatedClient dealer) {
        return simulation
                .awaitOutcome(dealer.send(id -> MassCancel.ofAllInstruments(id).withSenderId(dealer.getSenderId())))
                .getRequest();
    }

    private SessionDriver connectOtherProcess(int site) {
        SessionDriver session = new SessionDriver(simulation.getCluster(), site, "dealer-1", SessionListener.NONE);
        runForMillis(500);
        return session;
    }
}
