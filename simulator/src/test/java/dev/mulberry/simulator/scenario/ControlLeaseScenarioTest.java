package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.ReportQueries;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.ControlLease;
import dev.mulberry.node.control.NodeStatus;
import dev.mulberry.node.control.codec.ChangeLogHeadDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A halt works whenever a site can fill. Site a has six nodes, and the replicas of shard 3 are a4, a5 and a6. */
class ControlLeaseScenarioTest extends Scenario {
    private static final int SHARD_ID = 3;
    private static final String REPLICA_NAMES = "a4 a5 a6";
    private static final long LEASE_MILLIS = ControlLease.DURATION.toMillis();

    private Instrument instrument;
    private SimulatedClient dealer;
    private SimulatedClient trader;
    private TrackedRequest<Post> posting;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void twoDeadNodesStopNeitherFillsNorHalts(int siteCount) {
        startSites(siteCount);
        killNodes("a1", "a2");
        runForMillis(2 * LEASE_MILLIS);
        assertThat(buyOne()).isOne();

        runCommand("a", "halt", "");
        assertThat(buyOne()).isZero();
        runCommand("a", "resume", "");
        assertThat(buyOne()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void siteWithoutAControlMajorityHaltsItselfAndTakesCancels(int siteCount) {
        startSites(siteCount);
        killNodes("a1", "a2", "a3");
        runForMillis(LEASE_MILLIS / 2);
        assertThat(buyOne()).isOne();

        assertThatThrownBy(() -> tryHalt("a")).hasMessageContaining("have halted themselves");
        assertThat(buyOne()).isZero();
        assertThat(listProblems())
                .contains("Site a takes no orders on 4 of 4 shards.")
                .anyMatch(problem -> problem.startsWith("a4: it has been without its site's control leader"));
        simulation.awaitOutcome(dealer.cancel(posting));
        assertThat(listEvents("a", EventType.CANCELLED)).isNotEmpty();
    }

    @Test
    void shardLeaderDeniesNoNameWhileItsLeaseIsExpired() {
        startSites(1);
        List<ReportFilter> filters = List.of(ReportFilter.ALL.withAccount("fund-9"), ReportFilter.ALL.withFirm("Fund"));
        killNodes("a1", "a2", "a3");
        runForMillis(LEASE_MILLIS + 1000);
        List<CompletableFuture<?>> lists = filters.stream()
                .<CompletableFuture<?>>map(filter -> simulation
                        .getOperator("a")
                        .sendQuery(ReportQueries.readOpenRequests(SHARD_ID, filter, /* requestId= */ 0)))
                .toList();
        runForMillis(2000);
        assertThat(lists).noneMatch(CompletableFuture::isDone);

        Stream.of("a1", "a2", "a3").forEach(name -> getNode(name).start());
        lists.forEach(
                list -> assertThatThrownBy(() -> simulation.awaitResult(list)).hasMessageContaining("there is no"));
    }

    @Test
    void partitionedSiteHaltsItselfAndResumesWithItsControlLeader() {
        startSites(3);
        dropMessages(Links.around("a"));
        Fault controlOutage = dropMessages(Links.between("a1 a2 a3", "a4 a5 a6"));
        runForMillis(LEASE_MILLIS + 3000);
        assertThat(isShardHalted()).isTrue();

        controlOutage.heal();
        runForMillis(3000);
        assertThat(buyOne()).isOne();
    }

    @Test
    void haltAtAnotherSiteIsInForceBeforeTheSiteResumes() {
        startSites(3);
        killNodes("a1", "a2", "a3");
        runForMillis(LEASE_MILLIS + 1000);
        assertThat(tryHalt("b").pendingSites()).containsExactly("a");

        Stream.of("a1", "a2", "a3").forEach(name -> getNode(name).start());
        simulation.awaitReadiness();
        runForMillis(3000);

        assertThat(getNode("a4").getNode().getContext().getReferenceData().isVenueHalted())
                .isTrue();
        assertThat(listEvents("a", EventType.TRADING_RESUMED)).isEmpty();
        runCommand("a", "resume", "");
        assertThat(buyOne()).isOne();
    }

    @Test
    void haltReachesTheControlLeaderAndTheShardThroughARelay() {
        startSites(1);
        String gatewayName = readGatewayName();
        while (findControlLeader().getName().equals(gatewayName)) {
            getNode(gatewayName).kill();
            runForMillis(3000);
            getNode(gatewayName).start();
            simulation.awaitReadiness();
            gatewayName = readGatewayName();
        }
        String leaderName = findControlLeader().getName();
        String isolatedNames = Stream.of(gatewayName, "a4", "a5", "a6")
                .filter(name -> !name.equals(leaderName))
                .collect(Collectors.joining(" "));
        dropMessages(Links.between(leaderName, isolatedNames)
                .and(message -> message.getSchemaId() == ChangeLogHeadDecoder.SCHEMA_ID));
        runForMillis(2 * LEASE_MILLIS);
        assertThat(buyOne()).isOne();

        assertThat(readGatewayName()).isEqualTo(gatewayName);
        tryHalt("a");
        assertThat(buyOne()).isZero();
        runCommand("a", "resume", "");
        assertThat(buyOne()).isOne();
    }

    @Test
    void nodeThatHearsItsControlLeaderButGetsNoChangesHaltsItself() {
        startSites(1);
        dropMessages(Links.around("a4 a5 a6")
                .and(message -> Address.getRole(message.destination()) == LoopRole.CONTROL
                        && (isChangeBatch(message) || message.getSchemaId() == RaftGroup.SCHEMA_ID)));
        assertThat(tryHalt("a").pendingSites()).containsExactly("a");

        runForMillis(LEASE_MILLIS);

        assertThat(buyOne()).isZero();
        simulation.getNetwork().healAll();
        runCommand("a", "resume", "");
    }

    @Test
    void delayedMessagesExtendNoLease() {
        startSites(1);
        Fault stall = simulation
                .getNetwork()
                .holdMessages(Links.oneWay("a1 a2 a3", "a4 a5 a6")
                        .and(message -> Address.getRole(message.destination()) == LoopRole.CONTROL));
        runForMillis(300);
        dropMessages(message -> message.getSchemaId() == RaftGroup.SCHEMA_ID
                && Address.getRole(message.destination()) == LoopRole.CONTROL);
        runForMillis(LEASE_MILLIS / 2);
        stall.heal();
        runForMillis(LEASE_MILLIS / 2 + 1500);

        assertThat(buyOne()).isZero();
    }

    @Test
    void electionsAndRestartsHaltNothing() {
        startSites(3);
        for (int round = 0; round < 3; round++) {
            SimulatedNode leader = findControlLeader();
            leader.kill();
            runForMillis(LEASE_MILLIS + 1000);
            assertThat(buyOne()).isOne();
            leader.start();
            simulation.awaitReadiness();
        }
        killNodes("a1", "a2", "a3", "a4", "a5", "a6");
        runForMillis(2 * LEASE_MILLIS);
        simulation.getNodes("a").forEach(SimulatedNode::start);
        simulation.awaitReadiness();

        assertThat(buyOne()).isOne();
        assertThat(listEvents("a", EventType.TRADING_HALTED)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, halt, resume", "3, halt, resume", "1, close, resume", "1, accounts.disable, accounts.enable"})
    void reportedChangeHoldsUnderARestartedLeader(int siteCount, String command, String reverseCommand) {
        startSites(siteCount);
        String argument =
                command.equals("accounts.disable") ? trader.getAccount().name() : "";
        Fault shardOutage = dropMessages(Links.around(REPLICA_NAMES)
                .or(Links.between("a4", "a5 a6"))
                .or(Links.between("a5", "a6"))
                .and(message -> message.getSchemaId() == RaftGroup.SCHEMA_ID
                        && Address.getRole(message.destination()) == LoopRole.SHARD));
        runForMillis(3000);
        ChangeResult result = ControlJson.decodeValue(runCommand("a", command, argument), ChangeResult.class);
        assertThat(result.pendingNodes()).isEmpty();
        assertThat(result.pendingSites()).isEmpty();

        Fault controlOutage = restartReplicasWithoutControlMessages();
        shardOutage.heal();
        simulation.awaitLeader("a", SHARD_ID);
        runForMillis(2000);
        TrackedRequest<Order> order = sendOrder();
        runForMillis(1000);
        controlOutage.heal();
        simulation.awaitReadiness();

        assertThat(awaitFilledQuantity(order)).isZero();
        assertThat(buyOne()).isZero();
        runCommand("a", reverseCommand, argument);
        assertThat(buyOne()).isOne();
    }

    @Test
    void restartedLeaderThatNeverHearsItsControlLeaderLogsAHaltAndItsCancels() {
        startSites(1);
        Fault controlOutage = restartReplicasWithoutControlMessages();
        simulation.awaitLeader("a", SHARD_ID);
        runForMillis(2000);
        dealer.cancel(posting);
        runForMillis(LEASE_MILLIS);

        assertThat(listShardEventTypes()).contains(EventType.TRADING_HALTED, EventType.CANCELLED);
        controlOutage.heal();
        runForMillis(3000);
        assertThat(listShardEventTypes()).contains(EventType.TRADING_RESUMED);
    }

    private void startSites(int siteCount) {
        ClusterSettings settings = ClusterSettings.DEFAULT.withShardCount(SHARD_ID + 1);
        startCluster(new Simulation(
                siteCount == 1 ? settings.withNodeCounts(6) : settings.withNodeCounts(6, 3, 3), 1, null));
        instrument = simulation.getInstruments().get(SHARD_ID);
        dealer = connectDealer("a");
        trader = connectTrader("a");
        posting = simulation.awaitOutcome(
                dealer.send(id -> Post.offer(id, instrument, SimulatedClient.DEFAULT_PRICE, 900)));
    }

    private void killNodes(String... names) {
        Stream.of(names).forEach(name -> getNode(name).kill());
    }

    private Fault restartReplicasWithoutControlMessages() {
        for (String name : REPLICA_NAMES.split(" ", -1)) {
            getNode(name).kill();
            getNode(name).start();
        }
        return dropMessages(Links.around(REPLICA_NAMES)
                .and(message -> Address.getRole(message.destination()) == LoopRole.CONTROL
                        && (message.getSchemaId() == RaftGroup.SCHEMA_ID
                                || message.getSchemaId() == ChangeLogHeadDecoder.SCHEMA_ID)));
    }

    private TrackedRequest<Order> sendOrder() {
        return trader.send(id -> Order.buy(id, instrument, SimulatedClient.DEFAULT_PRICE, 1));
    }

    private List<EventType> listShardEventTypes() {
        return listEvents("a").stream()
                .map(committed -> committed.event().getType())
                .toList();
    }

    private long buyOne() {
        return awaitFilledQuantity(sendOrder());
    }

    private ChangeResult tryHalt(String site) {
        String json = simulation.awaitResult(
                simulation.getOperator(site).sendQuery(Queries.runOperatorCommand("halt", List.of(List.of("")))));
        return ControlJson.decodeValue(json, ChangeResult.class);
    }

    private String readGatewayName() {
        return ControlJson.decodeValue(runCommand("a", "node.status"), NodeStatus.class)
                .node();
    }

    private boolean isShardHalted() {
        return simulation
                .awaitLeader("a", SHARD_ID)
                .getShard(SHARD_ID)
                .getEngine()
                .getControls()
                .isHalted(instrument.id());
    }

    private SimulatedNode findControlLeader() {
        return simulation.getNodes("a").stream()
                .filter(SimulatedNode::isRunning)
                .filter(node -> node.getNode().getReplicaStatuses().getStatuses().stream()
                        .anyMatch(status -> status.group() == Topology.CONTROL_GROUP && status.leader()))
                .findFirst()
                .orElseThrow();
    }
}
