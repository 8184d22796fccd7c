package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.check.RepriceChecker;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.runtime.Violation;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dealer at site a, while site c cannot hear of its disconnection or its new price. */
class PartitionedDealerScenarioTest extends Scenario {
    private static final int SITE_C = 2;

    private SimulatedClient dealer;
    private SimulatedClient trader;

    @BeforeEach
    void connectClients() {
        startCluster();
        dealer = connectDealer("a");
        trader = connectTrader("c");
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, 0",
        "0, 0, 2000, 2000",
        "0, 0, 100, 1000",
        "0, 700, 0, 700",
        "0, 700, 2000, 700",
        "0, 5000, 2000, 2000",
        "9000, 700, 2000, 9000"
    })
    void postingHasItsOwnTimeoutOrTheShorterDefault(
            int postingMillis, int accountMillis, int disconnectMillis, long expectedMillis) {
        setDefaults(accountMillis, disconnectMillis);

        simulation.awaitOutcome(dealer.send(id -> Post.offer(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 900)
                .withSuspendAfterSilence(Duration.ofMillis(postingMillis))));

        assertThat(simulation.getCommittedLogs().getEvents())
                .filteredOn(committed -> committed.event().getType() == EventType.POSTED)
                .extracting(committed -> committed.event().get(EventField.SUSPEND_AFTER_MILLIS))
                .containsExactly(expectedMillis);
    }

    @Test
    void partitionedSiteStopsFillingWhenACancelOnDisconnectCanHaveRun() {
        setDefaults(0, 2000);
        postOffer(dealer, 900);
        simulation.getNetwork().dropMessages(Links.around("c"));

        runForMillis(1500);
        assertThat(buyLocally(trader, 1)).isEqualTo(1);
        runForMillis(600);
        assertThat(buyLocally(trader, 1)).isZero();

        simulation.getNetwork().healAll();
        runForMillis(3000);
        assertThat(buyLocally(trader, 1)).isEqualTo(1);
    }

    @Test
    void resendUnderAnotherDefaultIsARepeat() {
        TrackedRequest<Post> posting = postOffer(dealer, 900);
        setDefaults(700, 0);

        TrackedRequest<Post> repeat = simulation.awaitOutcome(dealer.repeat(posting));

        assertThat(repeat.getReason()).isEqualTo(Reason.NONE);
        assertThat(repeat.hasReport(ReportType.POSTED)).isTrue();
    }

    @Test
    void repriceIsPendingAtAPartitionedSiteUntilTheHeal() {
        EventId amendId = repriceDuringPartition();
        assertThat(readPendingSites(amendId)).containsExactly(1, SITE_C);
        runForMillis(3000);
        assertThat(readPendingSites(amendId)).containsExactly(SITE_C);

        simulation.getNetwork().healAll();
        runForMillis(3000);

        assertThat(readPendingSites(amendId)).isEmpty();
        assertThat(buyLocally(trader, 1)).isZero();
    }

    @Test
    void earlyAcceptanceOfACancelIsPendingAtEveryOtherSite() {
        EventId amendId = repriceDuringPartition();

        assertThat(readPendingSites(new EventId(amendId.shard(), amendId.origin(), /* position= */ 0)))
                .containsExactly(1, SITE_C);
    }

    @Test
    void repriceIsFinalOnceThePartitionedSiteIsRetiredAndIsPendingAtNoReplacement() {
        EventId amendId = repriceDuringPartition();
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        runForMillis(3000);
        assertThat(readPendingSites(amendId)).isEmpty();

        simulation.getNetwork().healAll();
        simulation.replaceSite("c");
        simulation.awaitResult(simulation.getOperator("a").joinSite("c"));
        runForMillis(10_000);

        assertThat(readPendingSites(amendId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repriceThatWasLostWithItsSiteIsNeverReportedAsFinal(boolean isReplaced) {
        SimulatedClient dealerAtA = dealer;
        dealer = connectDealer("c");
        EventId amendId = repriceDuringPartition();
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        if (isReplaced) {
            simulation.getNetwork().healAll();
            simulation.replaceSite("c");
            simulation.awaitResult(simulation.getOperator("a").joinSite("c"));
        }
        runForMillis(10_000);

        assertThatThrownBy(() -> simulation.awaitResult(dealerAtA.sendQuery(Queries.readPendingSites(amendId))))
                .hasMessageContaining("HISTORY_LOST");
    }

    @Test
    void dealerIsToldOfAReplacementSite() {
        List<String> notices = recordReachabilityNotices();
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        runForMillis(3000);
        assertThat(notices).containsExactly("c false");

        simulation.replaceSite("c");
        simulation.awaitResult(simulation.getOperator("a").joinSite("c"));
        runForMillis(10_000);

        assertThat(notices).containsExactly("c false", "c true");
    }

    @Test
    void defaultSuspensionSparesPostingsWhileAThirdSiteRelaysTheirHome() {
        setDefaults(0, 2000);
        postOffer(dealer, 900);
        dropMessages(Links.between("a", "c"));
        runForMillis(6000);

        assertThat(buyLocally(trader, 1)).isEqualTo(1);
    }

    @Test
    void checkerFiresIfASiteThatLacksARepriceIsLeftOut() {
        EventId amendId = repriceDuringPartition();
        RepriceChecker checker = new RepriceChecker(simulation.getCommittedLogs());
        checker.recordAnswer(amendId, List.of(SITE_C));
        assertThat(buyLocally(trader, 1)).isEqualTo(1);
        checker.checkFills();

        checker.recordAnswer(amendId, List.of());
        assertThat(buyLocally(trader, 1)).isEqualTo(1);

        assertThatThrownBy(checker::checkFills).isInstanceOf(Violation.class).hasMessageContaining("earlier price");
    }

    @ParameterizedTest
    @ValueSource(strings = {"both", "inbound", "outbound"})
    void dealerIsToldOnceOfAPartitionAndOfItsEndDespiteFailovers(String direction) {
        List<String> notices = recordReachabilityNotices();
        restartLeader();
        assertThat(notices).isEmpty();

        simulation
                .getNetwork()
                .dropMessages(
                        switch (direction) {
                            case "inbound" -> Links.oneWay("c", "a").or(Links.oneWay("c", "b"));
                            case "outbound" -> Links.oneWay("a", "c").or(Links.oneWay("b", "c"));
                            default -> Links.around("c");
                        });
        runForMillis(3000);
        assertThat(notices).containsExactly("c false");
        restartLeader();
        restartLeader();
        simulation.getNetwork().healAll();
        runForMillis(4000);

        assertThat(notices).containsExactly("c false", "c true");
    }

    /** Returns the list to which a new dealer's session at site a adds its notices. */
    private List<String> recordReachabilityNotices() {
        List<String> notices = new ArrayList<>();
        var _ = new SessionDriver(simulation.getCluster(), 0, "dealer-2", new SessionListener() {
            @Override
            public void onSiteReachabilityChanged(int site, boolean reachable) {
                notices.add(Protocol.formatSite(site) + " " + reachable);
            }
        });
        return notices;
    }

    private void restartLeader() {
        var leader = simulation.awaitLeader("a", 0);
        leader.kill();
        runForMillis(1000);
        leader.start();
        runForMillis(3000);
    }

    private void setDefaults(int accountMillis, int disconnectMillis) {
        if (disconnectMillis > 0) {
            dealer = simulation.connectWithCancelOnDisconnect(
                    simulation.getAccount("dealer-2"), "a", Duration.ofMillis(disconnectMillis));
        }
        runCommand("a", "accounts.limit", dealer.getAccount().name(), "", "", Integer.toString(accountMillis));
    }

    private EventId repriceDuringPartition() {
        TrackedRequest<Post> posting = postOffer(dealer, 900);
        simulation.getNetwork().dropMessages(Links.around("c"));
        return simulation
                .awaitOutcome(
                        dealer.send(id -> Amend.ofPrice(id, posting.getRequest(), 2 * SimulatedClient.DEFAULT_PRICE)))
                .getReports()
                .getLast()
                .eventId();
    }

    private List<Integer> readPendingSites(EventId eventId) {
        return simulation.awaitResult(dealer.sendQuery(Queries.readPendingSites(eventId)));
    }
}
