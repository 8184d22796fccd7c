package dev.mulberry.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.server.TestClusters;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.loop.LoopCounts;
import dev.mulberry.server.tls.ClusterCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two processes with one certificate, on real sockets. */
@Timeout(60)
class DuplicateProcessTest {
    private static final SiteIdentity IDENTITY = new SiteIdentity(0, 7);

    private static ClusterConfiguration cluster;

    private final Map<Integer, InetSocketAddress> peerAddresses = new ConcurrentHashMap<>();
    private final List<RecordingNode> nodes = new ArrayList<>();

    @BeforeAll
    static void createCluster(@TempDir Path directory) throws IOException {
        cluster = ClusterConfiguration.read(
                TestClusters.writeClusterFile(directory, "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"));
        ClusterCredentials.createMissingFiles(cluster);
    }

    @AfterEach
    void stopNodes() throws InterruptedException {
        for (RecordingNode node : nodes) {
            node.stopThreads();
            assertThat(node.failures).isEmpty();
        }
    }

    @Test
    void refusesALaterProcessWhileAnotherAnswersAtTheAddress() throws Exception {
        RecordingNode a2 = startNode("a2", peerAddresses);
        RecordingNode a1 = startNode("a1", peerAddresses);
        RecordingNode duplicate = startUnlistedNode("a1");

        sendUntil(duplicate, a2, () -> duplicate.network.findDuplicateReporter().isPresent());

        assertThat(a2.messages).isEmpty();
        assertThat(a2.admission.getRefusedPeers().listProblems())
                .singleElement()
                .asString()
                .contains("second process named a1");
        sendUntilReceived(a1, a2);
    }

    @Test
    void anotherSiteRefusesALaterProcessThatItsOwnSiteDoesNotHear() throws Exception {
        RecordingNode b1 = startNode("b1", peerAddresses);
        RecordingNode a1 = startNode("a1", peerAddresses);
        RecordingNode duplicate = startUnlistedNode("a1");

        sendUntil(duplicate, b1, () -> duplicate.network.findDuplicateReporter().isPresent());

        assertThat(b1.messages).isEmpty();
        assertThat(b1.admission.getRefusedPeers().listProblems())
                .singleElement()
                .asString()
                .contains("second process named a1");
        sendUntilReceived(a1, b1);
    }

    @Test
    void admitsAProcessAtWhoseOutdatedAddressAnotherNodeAnswers() throws Exception {
        RecordingNode a2 = startNode("a2", peerAddresses);
        RecordingNode a3 = startNode("a3", peerAddresses);
        RecordingNode a1 = startUnlistedNode("a1");
        peerAddresses.put(a1.nodeId, a3.peerAddress);

        sendUntilReceived(a1, a2);

        assertThat(a1.network.findDuplicateReporter()).isEmpty();
    }

    @Test
    void peerThatNeverMetTheSuccessorRefusesTheEarlierProcessOnceItHearsANodeThatDid() throws Exception {
        RecordingNode a3 = startNode("a3", peerAddresses);
        RecordingNode a2 = startNode("a2", peerAddresses);
        RecordingNode earlier = startUnlistedNode("a1");
        sendUntilReceived(earlier, a3);
        sendUntilReceived(a2, a3);
        RecordingNode successor = startNode("a1", new ConcurrentHashMap<>(Map.of(a2.nodeId, a2.peerAddress)));
        sendUntilReceived(successor, a2);
        sendUntilReceived(a2, a3);

        sendUntil(earlier, a3, earlier.admission.getFence()::isLocalProcessSuperseded);

        assertThat(a3.messages).isEmpty();
        assertThat(successor.admission.getFence().isLocalProcessSuperseded()).isFalse();
    }

    @Test
    void tellsANodeOfAReplacedSiteWhyItIsRefused() throws Exception {
        RecordingNode a1 = startNode("a1", peerAddresses);
        replaceSiteC(a1);
        nodes.add(new RecordingNode(cluster, "c1", new LoopCounts(1, 1), new SiteIdentity(1, 8), peerAddresses));
        RecordingNode retired = startUnlistedNode("c1");

        sendUntil(retired, a1, retired.context.getSiteState()::isSiteReplaced);

        assertThat(a1.messages).isEmpty();
        assertThat(a1.admission.getRefusedPeers().listProblems())
                .singleElement()
                .asString()
                .contains("incarnation 1 has replaced");
    }

    @Test
    void closesAnOpenConnectionWhenItLearnsThatThePeersSiteIsReplaced() throws Exception {
        RecordingNode a1 = startNode("a1", peerAddresses);
        RecordingNode retired = startUnlistedNode("c1");
        sendUntilReceived(retired, a1);

        replaceSiteC(a1);
        sendUntil(retired, a1, retired.context.getSiteState()::isSiteReplaced);

        assertThat(a1.messages).isEmpty();
    }

    @Test
    void refusesAPeerOfTheSiteWithAnotherReplicaCount() throws Exception {
        RecordingNode a2 = startNode("a2", peerAddresses);
        a2.context.setTopology(new Topology(3, 64, 1, cluster.topology().getNodeIds()));
        RecordingNode a1 = startUnlistedNode("a1");

        sendUntil(a1, a2, () -> !a1.admission.getRefusedPeers().listProblems().isEmpty());

        assertThat(a2.messages).isEmpty();
        assertThat(a1.admission.getRefusedPeers().listProblems())
                .singleElement()
                .asString()
                .contains("replica_count 3 and a2 has 1");
    }

    private RecordingNode startNode(String name, Map<Integer, InetSocketAddress> addresses) throws IOException {
        RecordingNode node = new RecordingNode(cluster, name, new LoopCounts(1, 1), IDENTITY, addresses);
        nodes.add(node);
        return node;
    }

    /** Starts a process that can connect to the others, but whose address they do not have. */
    private RecordingNode startUnlistedNode(String name) throws IOException {
        return startNode(name, new ConcurrentHashMap<>(peerAddresses));
    }

    private static void replaceSiteC(RecordingNode node) {
        node.context.getSiteState().setAdmittedIncarnation(2, 1);
        node.context.setReferenceData(node.context
                .getReferenceData()
                .withSiteState(2, new SiteState(1, false))
                .withVersion(1));
    }

    private static void sendUntilReceived(RecordingNode sender, RecordingNode receiver) throws InterruptedException {
        while (!sender.sendText(Address.ofControl(sender.nodeId), Address.ofControl(receiver.nodeId), "admitted")) {
            Thread.sleep(10);
        }
        assertThat(receiver.messages.take().text()).isEqualTo("admitted");
    }

    /** Sends until {@code isRefused} holds or a message arrives. */
    private static void sendUntil(RecordingNode sender, RecordingNode receiver, BooleanSupplier isRefused)
            throws InterruptedException {
        do {
            sender.sendText(Address.ofControl(sender.nodeId), Address.ofControl(receiver.nodeId), "refused");
            Thread.sleep(20);
        } while (!isRefused.getAsBoolean() && receiver.messages.isEmpty());
    }
}
