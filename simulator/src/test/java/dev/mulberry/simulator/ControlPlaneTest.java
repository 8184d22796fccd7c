package dev.mulberry.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Post;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.codec.ChangeBatchDecoder;
import dev.mulberry.node.control.codec.ChangeLogHeadDecoder;
import dev.mulberry.node.control.codec.MessageHeaderDecoder;
import dev.mulberry.node.control.codec.RelayedHeadDecoder;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ControlPlaneTest {
    private static final Duration PROPAGATION_TIME = Duration.ofSeconds(4);
    private static final String NEW_SECRET = "a-new-secret-that-is-long-enough";

    /** Node a4 is outside its site's control group. */
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(4, 3, 3));

    @Test
    void aChangeIsInForceOnEveryNodeWhenItsCommandReturns() {
        assertThat(runChange("c", "instruments.load", "NEW").pendingNodes()).isEmpty();
        assertThat(runChange("b", "halt", "BOND0").pendingNodes()).isEmpty();

        assertEveryNode(data -> data.findInstrument("NEW") != null && data.isHalted(0) && !data.isHalted(1));
        assertThat(simulation.getLiveSiteNames())
                .allMatch(site -> simulation
                        .awaitLeader(site, 0)
                        .getShard(0)
                        .getEngine()
                        .getControls()
                        .isHalted(0));
    }

    @Test
    void aHaltRefusesOrdersAndAcceptsCancels() {
        SimulatedClient dealer = simulation.connectDealer("a");
        SimulatedClient trader = simulation.connectTrader("a");
        TrackedRequest<Post> posting = simulation.awaitOutcome(dealer.offer(90));
        simulation.awaitOutcome(dealer.offer(90));

        runChange("c", "halt", "");
        assertThat(simulation.awaitOutcome(trader.buy(5)).getFilledQuantity()).isZero();
        simulation.awaitOutcome(dealer.cancel(posting));
        runChange("b", "resume", "");

        assertThat(simulation.awaitOutcome(trader.buy(5)).getFilledQuantity()).isEqualTo(5);
        assertThat(readOfferedQuantity(trader)).isEqualTo(85);
    }

    @Test
    void disablingADealerWithdrawsItsPostingsAtEverySite() {
        simulation.awaitOutcome(simulation.connectDealer("a").offer(90));

        runChange("c", "accounts.disable", "dealer-1");
        simulation.runFor(PROPAGATION_TIME);

        assertThat(readOfferedQuantity(simulation.connectTrader("b"))).isZero();
    }

    @Test
    void aHaltAtAPartitionedSiteOutlivesAConcurrentResume() {
        runChange("a", "halt", "BOND0");
        simulation.getNetwork().dropMessages(Links.around("c"));

        assertThat(runChange("c", "halt", "BOND0").pendingNodes())
                .contains("a1", "b1")
                .doesNotContain("c1");
        runChange("a", "resume", "BOND0");
        healNetwork();
        assertEveryNode(data -> data.isHalted(0));

        runChange("b", "resume", "BOND0");
        assertEveryNode(data -> !data.isHalted(0));
    }

    @Test
    void aHaltIsNotReportedInForceBecauseAnImportedChangeFollowedIt() {
        runChange("c", "resume", "BOND0");
        simulation
                .getNetwork()
                .dropMessages(Links.oneWay("c", "a")
                        .or(Links.oneWay("c", "b"))
                        .and(message -> message.getSchemaId() == ChangeBatchDecoder.SCHEMA_ID
                                && MessageHeaders.getTemplateId(message.bytes(), 0) == ChangeBatchDecoder.TEMPLATE_ID));
        simulation.getNodes("c").forEach(node -> node.setDiskLatency(Duration.ofMillis(100)));

        var _ = sendCommand("a", "halt", "BOND1");

        assertThat(runChange("c", "halt", "BOND0").pendingNodes()).contains("a1", "b1");
    }

    @Test
    void aThirdSiteRelaysChangesAroundACutLink() {
        simulation.getNetwork().dropMessages(Links.between("a", "c"));

        runChange("a", "accounts.limit", "trader-1", "500", "");

        assertEveryNode(data -> data.findAccount("trader-1").maxQuantity() == 500);
    }

    @Test
    void anIdAssignedByAnIsolatedWriterIsNeverUsedForTwoNames() {
        simulation.getNetwork().dropMessages(Links.around("a"));
        assertThatThrownBy(() -> runChange("a", "instruments.load", "LOST")).hasMessageContaining("OUTCOME_UNKNOWN");
        assertEveryNode(data -> data.findInstrument("LOST") == null);

        simulation.declareSiteLost("a");
        runChange("c", "site.retire", "a");
        runChange("c", "instruments.load", "KEPT");
        healNetwork();

        assertEveryNode(data -> data.findInstrument("KEPT") != null
                && data.findInstrument("LOST") == null
                && data.getWriterSite() == 1);
        assertThat(getData(simulation.getNode("a1")).isOwnInstallationRetired()).isTrue();
        assertThat(getData(simulation.getNode("a1")).findInstrument("LOST")).isNull();
    }

    @Test
    void aReplacementSiteReceivesAllReferenceData() {
        simulation.getNodes("a").forEach(SimulatedNode::cutPower);
        simulation.declareSiteLost("a");
        runChange("b", "site.retire", "a");
        runChange("b", "site.join", "a");

        simulation.replaceSite("a");
        simulation.runUntil(
                "a1 has loaded reference data",
                () -> getData(simulation.getNode("a1")).isLoaded());
        assertThat(getData(simulation.getNode("a1")).findAccount("trader-1")).isNotNull();
        runChange("a", "instruments.load", "NEW");

        assertEveryNode(data -> data.findAccount("trader-1") != null
                && data.findInstrument("NEW") != null
                && !data.isOwnInstallationRetired()
                && data.getWriterSite() == 1);
    }

    @Test
    void aRestartedNodeNeverAcceptsARotatedSecret() {
        runChange("b", "accounts.rotate", "trader-1", NEW_SECRET);
        simulation.getLiveNodes().forEach(SimulatedNode::cutPower);
        simulation.getLiveNodes().forEach(SimulatedNode::start);

        simulation.runUntil("every node has loaded reference data", () -> {
            assertEveryNode(data -> !data.isLoaded()
                    || data.findAccount("trader-1").secretHash().matchesSecret(NEW_SECRET));
            return simulation.getLiveNodes().stream()
                    .allMatch(node -> getData(node).isLoaded());
        });
    }

    @Test
    void aCommandSurvivesTheFailureOfTheControlLeader() {
        CompletableFuture<String> result = sendCommand("b", "instruments.load", "NEW");
        simulation.runFor(Duration.ofMillis(60));

        findControlLeader("a").kill();

        assertThat(ControlJson.decodeValue(simulation.awaitResult(result), ChangeResult.class)
                        .pendingNodes())
                .hasSize(1);
        assertThat(getData(simulation.getNode("c1")).getInstruments())
                .hasSize(simulation.getInstruments().size() + 1);
    }

    @Test
    void theWriterStillWritesAfterAnElectionDuringAPartition() {
        simulation.runFor(PROPAGATION_TIME);
        simulation.getNetwork().dropMessages(Links.around("c"));
        findControlLeader("a").kill();

        runChange("b", "instruments.load", "NEW");

        assertThat(getData(simulation.getNode("b1")).findInstrument("NEW")).isNotNull();
    }

    @Test
    void aNodeAdoptsANewOperatorSecretWithoutItsControlGroup() {
        SimulatedNode node = simulation.getNode("c1");
        simulation.getNodes("c").forEach(SimulatedNode::kill);
        node.start();
        simulation.runFor(PROPAGATION_TIME);

        node.getNode().getContext().setOperatorSecretHash(SecretHash.hashSecret(NEW_SECRET));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(getData(node).getInitialOperator().secretHash().matchesSecret(NEW_SECRET))
                .isTrue();

        simulation.getNode("c2").start();
        simulation.getNode("c3").start();
        simulation.runUntil("c1 has loaded reference data", () -> getData(node).isLoaded());
        assertThat(getData(node).getInitialOperator().secretHash().matchesSecret(NEW_SECRET))
                .isTrue();
    }

    @Test
    void aBatchThatReachesARestartedNodeBeforeAnyHeadIsNotPublished() {
        SimulatedNode node = simulation.getNode("a4");
        Fault heldBatches =
                simulation.getNetwork().holdMessages(selectControlMessages("a4", ChangeBatchDecoder.TEMPLATE_ID));
        node.kill();
        node.start();
        simulation.runFor(Duration.ofSeconds(1));

        simulation.getNetwork().dropMessages(selectControlMessages("a4", RelayedHeadDecoder.TEMPLATE_ID));
        simulation.getNetwork().dropMessages(selectControlMessages("a4", ChangeLogHeadDecoder.TEMPLATE_ID));
        node.kill();
        node.start();
        simulation.runFor(Duration.ofSeconds(1));
        heldBatches.heal();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(getData(node).isLoaded()).isFalse();
        healNetwork();

        assertThat(getData(node).isLoaded()).isTrue();
    }

    @Test
    void aDelayedCopyOfAHaltDoesNotUndoTheResume() {
        SimulatedNode gateway = simulation.getNode(readStatus().reportingNode());
        var _ = gateway.pause();
        runChange("a", "halt", "");
        runChange("a", "resume", "");

        gateway.healAll();
        simulation.runFor(PROPAGATION_TIME);

        assertEveryNode(data -> !data.isVenueHalted());
    }

    @Test
    void statusSaysWhatToDoWhenShardsWait() {
        assertThat(readStatus().problems()).isEmpty();
        simulation.getNode("b1").kill();
        simulation.getNode("b2").kill();
        simulation.getNode("b1").start();
        simulation.runFor(PROPAGATION_TIME);

        assertThat(String.join("\n", readStatus().problems()))
                .contains("Site b takes no orders", "b2 does not answer", "wait for b2", "mulberry node attest b1");
    }

    @Test
    void randomArgumentsAreRefusedOrAppliedButNeverStopANode() {
        List<String> commands = List.of(
                "accounts.load",
                "accounts.rotate",
                "accounts.limit",
                "accounts.disable",
                "accounts.enable",
                "accounts.list",
                "instruments.load",
                "halt",
                "resume",
                "policy.set",
                "site.join",
                "control.await",
                "unknown",
                "");
        List<String> words = List.of(
                "",
                " ",
                "-1",
                "0",
                "101",
                "99999999999999999999",
                "b",
                "z",
                "trader-1",
                "operator",
                "dealer",
                "BOND0",
                "é",
                "policy",
                "static",
                "park_percent",
                "park_idle_ms",
                NEW_SECRET,
                "x".repeat(70_000));
        Random random = new Random(5);

        for (int trial = 0; trial < 400; trial++) {
            String[] arguments = random.ints(random.nextInt(6), 0, words.size())
                    .mapToObj(words::get)
                    .toArray(String[]::new);
            CompletableFuture<String> result =
                    sendCommand("a", commands.get(random.nextInt(commands.size())), arguments);
            assertThat(simulation.awaitResult(result.exceptionally(Throwable::getMessage)))
                    .doesNotContain("OUTCOME_UNKNOWN", "UNAVAILABLE");
        }

        List<Account> accounts = getData(simulation.getNode("a1")).getAccounts();
        assertEveryNode(data -> data.getAccounts().equals(accounts));
    }

    private CompletableFuture<String> sendCommand(String site, String command, String... arguments) {
        return simulation.getOperator(site).sendCommand(command, List.of(List.of(arguments)));
    }

    private ChangeResult runChange(String site, String command, String... arguments) {
        return ControlJson.decodeValue(
                simulation.awaitResult(sendCommand(site, command, arguments)), ChangeResult.class);
    }

    private ClusterStatus readStatus() {
        return ControlJson.decodeValue(simulation.awaitResult(sendCommand("a", "status")), ClusterStatus.class);
    }

    private long readOfferedQuantity(SimulatedClient client) {
        return simulation
                .awaitResult(client.readBook(simulation.getInstruments().getFirst()))
                .offers()
                .stream()
                .mapToLong(Book.Level::venueQuantity)
                .sum();
    }

    private void healNetwork() {
        simulation.getNetwork().healAll();
        simulation.runFor(PROPAGATION_TIME);
    }

    private void assertEveryNode(Predicate<ReferenceData> condition) {
        assertThat(simulation.getLiveNodes()).allMatch(node -> condition.test(getData(node)));
    }

    private static ReferenceData getData(SimulatedNode node) {
        return node.getNode().getContext().getReferenceData();
    }

    private SimulatedNode findControlLeader(String site) {
        return simulation.getNodes(site).stream()
                .filter(node -> node.getNode()
                        .getReplicaStatuses()
                        .getStatus(Topology.CONTROL_GROUP)
                        .leader())
                .findAny()
                .orElseThrow();
    }

    private static Predicate<Message> selectControlMessages(String destination, int templateId) {
        return Links.oneWay("a", destination)
                .and(message -> message.getSchemaId() == MessageHeaderDecoder.SCHEMA_ID
                        && new MessageHeaderDecoder().wrap(message.bytes(), 0).templateId() == templateId);
    }
}
