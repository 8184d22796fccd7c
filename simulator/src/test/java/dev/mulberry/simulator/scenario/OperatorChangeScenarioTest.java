package dev.mulberry.simulator.scenario;

import static dev.mulberry.simulator.workload.SimulatedClient.DEFAULT_PRICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.Queries;
import dev.mulberry.node.control.ChangePage;
import dev.mulberry.node.control.ChangeRow;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.codec.ChangeBatchDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site applies each operator's change once, and before any event that followed it. */
class OperatorChangeScenarioTest extends OperatorScenario {
    private static final String SHARED_ID = "2027-01-08";

    @BeforeEach
    void startDefaultCluster() {
        startCluster();
    }

    @ParameterizedTest
    @CsvSource({"halt, BOND0, BOND1", "accounts.disable, dealer-1, dealer-2", "instruments.delist, BOND0, BOND1"})
    void commandForOneSubjectRefusesASecondRow(String command, String firstSubject, String secondSubject) {
        assertThatThrownBy(() -> simulation.awaitResult(simulation
                        .getOperator("a")
                        .sendCommand(command, List.of(List.of(firstSubject), List.of(secondSubject)))))
                .hasMessageContaining("takes one row of arguments, not 2");
    }

    @Test
    void closePrecedesTheNextDaysEventsAtAHeal() {
        SimulatedClient dealer = connectDealer("a");
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("c"));
        Fault cut = dropMessages(selectControlMessages(Links.around("c")));
        runCommand("a", "close", "");
        runCommand("a", "resume", "");
        postOffer(dealer, 90);
        healFault(cut);

        assertThat(order.getFilledQuantity()).isZero();
        assertThat(order.getReason()).isEqualTo(Reason.HALTED);
    }

    @Test
    void enablePrecedesTheAccountsNewPostingsAtAHeal() {
        SimulatedClient dealer = connectDealer("a");
        runCommand("a", "accounts.disable", "dealer-1");
        Fault cut = dropMessages(selectControlMessages(Links.around("c")));
        runCommand("a", "accounts.enable", "dealer-1");
        postOffer(dealer, 90);
        healFault(cut);

        assertThat(buy(connectTrader("c"), 90)).isEqualTo(90);
    }

    @Test
    void changeThatIsLostWithItsSiteDoesNotStopTheOthers() {
        postOffer(connectDealer("a"), 90);
        SimulatedClient trader = connectTrader("c");
        dropMessages(selectControlMessages(Links.around("c")));
        runCommand("c", "halt", "BOND1");
        assertThat(buyLocally(trader, 1)).isEqualTo(1);
        destroySite("c");

        assertThat(buy(connectTrader("b"), 60)).isGreaterThan(30);
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
    }

    @Test
    void disableThatEndedDuringACutCancelsTheAccountsOrdersOnce() {
        SimulatedClient trader = connectTrader("c");
        Fault cut = dropMessages(Links.around("c"));
        TrackedRequest<Order> order = placeRestingOrder(trader);
        runCommand("a", "accounts.disable", "trader-1");
        runCommand("a", "accounts.enable", "trader-1");
        healFault(cut);
        assertThat(order.isFinal()).isTrue();

        TrackedRequest<Order> laterOrder = placeRestingOrder(trader);
        cyclePower("c");
        runCommand("c", "halt", "BOND1");
        runForMillis(2_000);
        assertThat(laterOrder.isFinal()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void closeOnBothSidesOfACutRunsOnce(int attemptCount) {
        Fault cut = dropMessages(Links.around("c"));
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            runCommand("a", "close", "cancel-postings", SHARED_ID);
        }
        runCommand("c", "close", "cancel-postings", SHARED_ID);
        runOnBothSides("resume", "");
        SimulatedClient dealer = connectDealer("a");
        TrackedRequest<Post> posting =
                simulation.awaitOutcome(dealer.send(id -> Post.offer(id, getInstrument(), 2 * DEFAULT_PRICE, 90)));
        List<TrackedRequest<Order>> orders =
                List.of(placeRestingOrder(connectTrader("b")), placeRestingOrder(connectTrader("c")));
        healFault(cut);

        assertThat(orders).noneMatch(TrackedRequest::isFinal);
        assertThat(getEngine("c").getQueries().getPostingCount())
                .as("%s", posting)
                .isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "close, cancel-postings, resume, '', true",
        "close, cancel-postings, resume, '', false",
        "accounts.disable, trader-1, accounts.enable, trader-1, true",
        "accounts.disable, trader-1, accounts.enable, trader-1, false"
    })
    void secondChangeRunsAtTheHealOnlyIfThePartitionedSiteLacksItsId(
            String command, String argument, String reversal, String reversalArgument, boolean isOnBothSides) {
        SimulatedClient trader = connectTrader("c");
        runCommand("a", command, argument);
        Fault cut = dropMessages(Links.around("c"));
        runCommand("a", reversal, reversalArgument);
        if (isOnBothSides) {
            runOnBothSides(command, argument, SHARED_ID);
        } else {
            runCommand("c", reversal, reversalArgument);
            runCommand("a", command, argument);
        }
        runForMillis(2_000);
        runOnBothSides(reversal, reversalArgument);
        TrackedRequest<Order> order = placeRestingOrder(trader);
        simulation.awaitOutcome(connectDealer("c").send(id -> Post.offer(id, getInstrument(), 2 * DEFAULT_PRICE, 90)));
        healFault(cut);

        assertThat(order.isFinal()).isNotEqualTo(isOnBothSides);
        assertThat(getEngine("c").getQueries().getPostingCount())
                .isEqualTo(isOnBothSides || !command.equals("close") ? 1 : 0);
    }

    @Test
    void repeatedCloseCancelsThePostingsThatTheFirstKept() {
        postOffer(connectDealer("a"), 90);
        runCommand("a", "close", "");
        runCommand("a", "close", "cancel-postings");
        runCommand("a", "resume", "");

        assertThat(buy(connectTrader("b"), 90)).isZero();
    }

    @Test
    void closeKeepsPostingsAfterOneSideOfACutCancelledEarlierOnes() {
        Fault cut = dropMessages(Links.around("c"));
        runCommand("a", "close", "");
        runCommand("c", "close", "cancel-postings");
        healFault(cut);
        runCommand("a", "resume", "");
        postOffer(connectDealer("a"), 90);
        runCommand("a", "close", "");
        runCommand("a", "resume", "");

        assertThat(buy(connectTrader("b"), 90)).isEqualTo(90);
    }

    @Test
    void disableOnBothSidesOfACutRunsOnce() {
        SimulatedClient trader = connectTrader("b");
        Fault cut = dropMessages(Links.around("c"));
        runOnBothSides("accounts.disable", "trader-1", SHARED_ID);
        runOnBothSides("accounts.enable", "trader-1");
        TrackedRequest<Order> order = placeRestingOrder(trader);
        healFault(cut);

        assertThat(order.isFinal()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"first, true", "second, false"})
    void closeThatWinsOverAConcurrentResumeHaltsAgainAndRunsOnlyIfItIsNew(String idAtSiteC, boolean isSameClose) {
        Fault cut = dropMessages(Links.around("c"));
        runCommand("a", "close", "", "first");
        runAndReverseCommand("c", "close", "", idAtSiteC);
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("c"));
        healFault(cut);

        boolean isHalted = getEngine("c").getControls().isHalted(Protocol.ALL_INSTRUMENTS);
        runCommand("a", "resume", "");
        assertThat(isHalted).isTrue();
        assertThat(order.isFinal()).isNotEqualTo(isSameClose);
    }

    @Test
    void haltReachesAShardLeaderThatIsPartitionedFromTheControlLeader() {
        postOffer(connectDealer("a"), 90);
        SimulatedClient trader = connectTrader("a");
        String shardLeader = separateLeaders();
        dropMessages(Links.between(shardLeader, findControlLeader().getName())
                .and(message -> Address.getRole(message.source()) == LoopRole.CONTROL));
        runForMillis(2_000);
        String result = runCommand("b", "halt", "");
        long filledQuantity = buy(trader, 1);
        runCommand("b", "resume", "");

        assertThat(filledQuantity).isZero();
        assertThat(result).contains("\"pending_sites\":[]");
    }

    @Test
    void haltNamesTheSiteOfAShardThatHasNotAppliedIt() {
        dropMessages(selectControlMessages(Links.around(separateLeaders())));

        assertThat(runCommand("b", "halt", "BOND1")).contains("\"pending_sites\":[\"a\"]");
    }

    @Test
    void haltIsInForceAtASiteThatHasJustLostAShardLeader() {
        runCommand("b", "resume", "");
        SimulatedNode leader = awaitLeader("a");
        leader.cutPower();

        assertThat(runCommand("b", "halt", "BOND1")).contains(leader.getName(), "\"pending_sites\":[]");
    }

    @Test
    void changeHasReferenceTimeIfTheClockCheckFails() {
        simulation.getNodes("b").forEach(node -> node.getClock().setOffset(Duration.ofMinutes(-30)));
        runForMillis(3_000);
        long startNanos = simulation.getCluster().getScheduler().getWallNanos();
        runCommand("b", "halt", "BOND1");
        long endNanos = simulation.getCluster().getScheduler().getWallNanos();
        simulation.getNodes("b").forEach(node -> node.getClock().setOffset(Duration.ZERO));

        ChangeRow halt = ControlJson.decodeValue(runCommand("b", "changes.list", "0"), ChangePage.class)
                .rows()
                .getLast();
        assertThat(Instant.EPOCH.plusNanos(halt.wallNanos()))
                .isBetween(
                        Instant.EPOCH.plusNanos(startNanos).minusMillis(500),
                        Instant.EPOCH.plusNanos(endNanos).plusMillis(500));
    }

    @Test
    void loadDoesNotLimitTheInitialOperator() {
        CompletableFuture<String> result = simulation
                .getOperator("a")
                .sendQuery(Queries.runOperatorCommand(
                        "accounts.load", List.of(List.of("operator", "operator", "", "5", "1000"))));
        simulation.runUntil("the load is answered", result::isDone);

        assertThat(result).isCompletedExceptionally();
        assertThat(result.exceptionNow()).hasMessageContaining("cluster configuration");
        assertThat(runCommand("a", "accounts.load", "operator", "operator", "", "0", "0"))
                .contains("1 existed");
    }

    @AfterEach
    void resumeSecondInstrument() {
        simulation.getNetwork().healAll();
        runCommand("b", "resume", "BOND1");
    }

    private void runOnBothSides(String command, String... arguments) {
        runCommand("a", command, arguments);
        runCommand("c", command, arguments);
    }

    private void healFault(Fault fault) {
        fault.heal();
        runForMillis(4_000);
    }

    /** Returns the name of site a's shard leader, which does not lead the control group. */
    private String separateLeaders() {
        SimulatedNode controlLeader = findControlLeader();
        if (awaitLeader("a").equals(controlLeader)) {
            Fault cut = dropMessages(selectRaftAround(controlLeader.getName())
                    .and(message -> Address.getRole(message.source()) == LoopRole.CONTROL));
            runForMillis(3_000);
            healFault(cut);
        }
        assertThat(awaitLeader("a")).isNotEqualTo(findControlLeader());
        return awaitLeader("a").getName();
    }

    private SimulatedNode findControlLeader() {
        return simulation.getNodes("a").stream()
                .filter(node -> node.getNode().getReplicaStatuses().getStatuses().stream()
                        .anyMatch(status -> status.group() == Topology.CONTROL_GROUP && status.leader()))
                .findAny()
                .orElseThrow();
    }

    private static Predicate<Message> selectControlMessages(Predicate<Message> links) {
        return links.and(message -> message.getSchemaId() == ChangeBatchDecoder.SCHEMA_ID);
    }
}
