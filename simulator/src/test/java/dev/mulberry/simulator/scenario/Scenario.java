package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.codec.ChangeBatchDecoder;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.raft.RaftStatus;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.CommittedEvent;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.search.RulesUpgrade;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/**
 * The vocabulary of the scripted fault scenarios. Each runs whole nodes with one shard. The simulator checks the
 * promises at every step, and after the script it heals the cluster and demands convergence and new fills at every
 * site.
 */
abstract class Scenario {
    Simulation simulation;

    @AfterEach
    final void verifyPromises() {
        simulation.healAndVerify();
    }

    final void startCluster() {
        startCluster(new Simulation(ClusterSettings.DEFAULT, 1, null));
    }

    /**
     * Starts a cluster whose first events are of the previous rules, so that a replacement site imports its whole
     * history.
     */
    final void startUpgradedCluster(ClusterSettings settings) {
        Simulation stoppedSimulation = new Simulation(settings, 1, null);
        Fault previousRules = RulesUpgrade.holdPreviousRules(stoppedSimulation);
        startCluster(stoppedSimulation);
        buy(connectTrader("b"), 1);
        runForMillis(300);
        previousRules.heal();
        simulation.runUntil(
                "the rules have changed",
                () -> simulation.getLiveNodes().stream()
                        .allMatch(node ->
                                node.getShard(0).getEngine().getRulesVersion() == EntryWriter.MAX_RULES_VERSION));
    }

    final void startClusterWithRetention() {
        startCluster(new Simulation(ClusterSettings.SHORT_RETENTION, 1, null));
    }

    /**
     * Starts with equal shares that move only on request and are never parked, so that a script knows where quota is.
     */
    final void startCluster(Simulation stoppedSimulation) {
        simulation = stoppedSimulation.startCluster();
        setPolicy("policy", "naive");
        setPolicy("park_percent", "0");
    }

    final void setPolicy(String key, String value) {
        runCommand("a", "policy.set", key, value);
    }

    final String runCommand(String site, String command, String... arguments) {
        return simulation.awaitResult(simulation.getOperator(site).runCommand(command, arguments));
    }

    final List<String> listProblems() {
        return ControlJson.decodeValue(runCommand("a", "status"), ClusterStatus.class)
                .problems();
    }

    final SimulatedClient connectDealer(String site) {
        return awaitLogon(simulation.connectDealer(site));
    }

    final SimulatedClient connectTrader(String site) {
        return awaitLogon(simulation.connectTrader(site));
    }

    /** Posts an offer and waits until every connected site has its share. */
    final TrackedRequest<Post> postOffer(SimulatedClient dealer, long quantity) {
        return postOffer(dealer, quantity, 0);
    }

    final TrackedRequest<Post> postOffer(SimulatedClient dealer, long quantity, long minQuantity) {
        TrackedRequest<Post> posting = simulation.awaitOutcome(
                dealer.send(id -> Post.offer(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, quantity)
                        .withMinQuantity(minQuantity)));
        runForMillis(300);
        return posting;
    }

    /** Returns the filled quantity of an IOC order that may wait for quota. */
    final long buy(SimulatedClient trader, long quantity) {
        return awaitFilledQuantity(trader.buy(quantity));
    }

    /** Returns the filled quantity of an IOC order that takes only its site's share. */
    final long buyLocally(SimulatedClient trader, long quantity) {
        return awaitFilledQuantity(sendOrder(trader, quantity, order -> order.withQuotaWait(Duration.ZERO)));
    }

    final TrackedRequest<Order> sendFillOrKill(SimulatedClient trader, long quantity) {
        return sendOrder(trader, quantity, order -> order.withTimeInForce(TimeInForce.FOK));
    }

    final long awaitFilledQuantity(TrackedRequest<Order> order) {
        return simulation.awaitOutcome(order).getFilledQuantity();
    }

    /** Fills orders of 1 in bursts, to make a site write logs, snapshots and history files. */
    final void fillOrders(SimulatedClient trader, int burstCount) {
        for (int burst = 0; burst < burstCount; burst++) {
            List<TrackedRequest<Order>> orders =
                    Stream.generate(() -> trader.buy(1)).limit(10).toList();
            assertThat(orders).allMatch(order -> awaitFilledQuantity(order) == 1);
        }
    }

    /** Fills orders until every live node has archived events of shard 0 and origin a. */
    final void fillUntilArchived(SimulatedClient trader) {
        while (simulation.getLiveNodes().stream()
                .anyMatch(node -> node.getDisk().listPaths("archive/0-0/").isEmpty())) {
            fillOrders(trader, 1);
            runForMillis(50);
        }
    }

    /** Returns where a site believes the quantity of the only posting to be. */
    final PostingQuota readQuota(String site) {
        List<PostingQuota> quotas =
                simulation.awaitResult(simulation.getOperator(site).sendQuery(Queries.readQuota(getInstrument())));
        assertThat(quotas).hasSize(1);
        return quotas.getFirst();
    }

    final List<CommittedEvent> listEvents(String site) {
        return simulation.getCommittedLogs().getEvents().stream()
                .filter(committed -> committed.id().origin() == NodeId.parseSiteName(site))
                .toList();
    }

    final List<CommittedEvent> listEvents(String site, EventType type) {
        return listEvents(site).stream()
                .filter(committed -> committed.event().getType() == type)
                .toList();
    }

    final Instrument getInstrument() {
        return simulation.getInstruments().getFirst();
    }

    final SimulatedNode getNode(String name) {
        return simulation.getNode(name);
    }

    final SimulatedNode awaitLeader(String site) {
        return simulation.awaitLeader(site, 0);
    }

    final ShardEngine getEngine(String site) {
        return awaitLeader(site).getShard(0).getEngine();
    }

    final RaftGroup getRaftGroup(String nodeName) {
        return getNode(nodeName).getShard(0).getRaftGroup();
    }

    final long getCounter(String nodeName, String counterName) {
        return getNode(nodeName)
                .getNode()
                .getContext()
                .getCounters()
                .getCounter(counterName)
                .sum();
    }

    final Fault dropMessages(Predicate<Message> selector) {
        return simulation.getNetwork().dropMessages(selector);
    }

    /** Selects the Raft messages between {@code nodeNames} and the rest, so that clients still reach every leader. */
    static Predicate<Message> selectRaftAround(String nodeNames) {
        return Links.around(nodeNames).and(message -> message.getSchemaId() == RaftGroup.SCHEMA_ID);
    }

    static boolean isEventBatch(Message message) {
        return message.getSchemaId() == EventBatchDecoder.SCHEMA_ID
                && MessageHeaders.getTemplateId(message.bytes(), 0) == EventBatchDecoder.TEMPLATE_ID;
    }

    static boolean isChangeBatch(Message message) {
        return message.getSchemaId() == ChangeBatchDecoder.SCHEMA_ID
                && MessageHeaders.getTemplateId(message.bytes(), 0) == ChangeBatchDecoder.TEMPLATE_ID;
    }

    static void restartOnDisk(SimulatedNode node, MemoryFileSystem disk) {
        node.replaceDisk(disk);
        node.start();
    }

    final void cyclePower(String site) {
        simulation.getNodes(site).forEach(SimulatedNode::cutPower);
        simulation.getNodes(site).forEach(SimulatedNode::start);
    }

    /** Gives {@code site attest}, whether or not it is true, once the restarted nodes have asked each other. */
    final void attestSite(String site) {
        runForMillis(700);
        simulation.getNodes(site).stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::attestDisk);
    }

    static List<MemoryFileSystem> copyDisks(List<SimulatedNode> nodes) {
        return nodes.stream().map(node -> node.getDisk().copy()).toList();
    }

    /** Restores whole volumes, which includes a reboot, or else only the directories. */
    static void restoreDisks(List<SimulatedNode> nodes, List<MemoryFileSystem> disks, boolean isRebooted) {
        nodes.forEach(node -> node.replaceDisk(disks.get(nodes.indexOf(node))));
        if (isRebooted) {
            nodes.forEach(SimulatedNode::reboot);
        }
        nodes.forEach(SimulatedNode::start);
    }

    static List<Integer> listLedGroups(List<SimulatedNode> nodes) {
        return nodes.stream()
                .flatMap(node -> node.getNode().getReplicaStatuses().getStatuses().stream())
                .filter(status -> status.raft().role() == RaftStatus.RoleName.LEADER)
                .map(ReplicaStatus::group)
                .toList();
    }

    final void destroySite(String site) {
        simulation.declareSiteLost(site);
        simulation.getNodes(site).forEach(node -> node.replaceDisk(new MemoryFileSystem()));
    }

    /** Destroys, retires and replaces {@code site} from site a, and requires that the replacement adopts a snapshot. */
    final void replaceSiteFromSnapshot(String site) {
        destroySite(site);
        simulation.awaitResult(simulation.getOperator("a").retireSite(site));
        runCommand("a", "site.join", site);
        simulation.replaceSite(site);
        simulation.awaitReadiness();
        assertThat(getEngine(site)
                        .getShipping()
                        .getInheritedPositions()
                        .getFirst()
                        .index())
                .isPositive();
    }

    final void runForMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    private TrackedRequest<Order> sendOrder(SimulatedClient trader, long quantity, UnaryOperator<Order> terms) {
        return trader.send(id -> terms.apply(Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, quantity)));
    }

    private SimulatedClient awaitLogon(SimulatedClient client) {
        simulation.runUntil("the client has logged on", client::isConnected);
        return client;
    }
}
