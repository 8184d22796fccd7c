package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A busy leader throttles snapshots and history, unless a majority waits for them or the log outpaces them. Each test
 * first applies its fault to an idle leader, as a control. All times are virtual. See
 * journal/bugs/nodes/majority-waits-for-throttled-transfer.md and journal/bugs/nodes/follower-never-catches-up.md.
 */
class ThrottledTransferScenarioTest extends Scenario {
    private static final int TEXT_LENGTH = 250;
    private static final int TRADER_COUNT = 7;
    private static final int CATCH_UP_TIMEOUT_MILLIS = 1500;

    private final Random random = new Random(1);
    private List<SimulatedClient> traders;

    @BeforeEach
    void startSite() {
        NodeSettings settings = new NodeSettings(1, 1, 4 << 20, 128);
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3).withNodeSettings(settings), 1, null));
        simulation.getNodes("a").forEach(node -> node.setDiskLatency(Duration.ofNanos(20_000)));
        postOffer(connectDealer("a"), 90_000);
        traders = Stream.generate(() -> connectTrader("a")).limit(TRADER_COUNT).toList();
    }

    @Test
    void transferThatTheMajorityNeedsIsAsFastFromABusyLeader() {
        int idleMillis = measureOutageMillis(0);
        int busyMillis = measureOutageMillis(1);
        assertThat(busyMillis).isLessThan(idleMillis * 3 / 2);
    }

    @Test
    void followerOfABusyLeaderCatchesUpUnderLoad() {
        assertThat(measureCatchUpMillis(0)).isLessThan(CATCH_UP_TIMEOUT_MILLIS / 2);

        int busyMillis = measureCatchUpMillis(1);
        assertThat(busyMillis).isLessThan(CATCH_UP_TIMEOUT_MILLIS);
    }

    /** Returns the time until a lagging follower has the log, while the only other follower is paused. */
    private int measureOutageMillis(double busyShare) {
        List<SimulatedNode> followers = createLaggingFollower(busyShare);
        Fault pause = followers.getLast().pauseShardLoops();
        long commitIndex = getCommitIndex(awaitLeader("a"));
        int elapsedMillis = 0;
        for (; getCommitIndex(followers.getFirst()) < commitIndex; elapsedMillis++) {
            assertThat(elapsedMillis).isLessThan(20_000);
            runForMillis(1);
        }
        pause.heal();
        simulation.awaitReadiness();
        return elapsedMillis;
    }

    /** Returns the time until a lagging follower is within 100 ms of the leader under load, or the timeout. */
    private int measureCatchUpMillis(double busyShare) {
        SimulatedNode follower = createLaggingFollower(busyShare).getFirst();
        int elapsedMillis = 0;
        while (elapsedMillis < CATCH_UP_TIMEOUT_MILLIS) {
            long commitIndex = getCommitIndex(awaitLeader("a"));
            tradeForMillis(100);
            elapsedMillis += 100;
            if (getCommitIndex(follower) >= commitIndex) {
                break;
            }
        }
        simulation.awaitReadiness();
        return elapsedMillis;
    }

    /** Returns both followers, of which the first has just resumed and needs a snapshot. */
    private List<SimulatedNode> createLaggingFollower(double busyShare) {
        SimulatedNode leader = awaitLeader("a");
        List<SimulatedNode> followers = simulation.getNodes("a").stream()
                .filter(node -> !node.equals(leader))
                .toList();
        leader.setBusyShare(busyShare);
        Fault pause = followers.getFirst().pauseShardLoops();
        tradeForMillis(350);
        pause.heal();
        return followers;
    }

    private void tradeForMillis(int millis) {
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis++) {
            for (SimulatedClient trader : traders) {
                ClientReference reference = new ClientReference(createText(), createText(), createText());
                trader.send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 1)
                        .withClientReference(reference));
            }
            runForMillis(1);
        }
    }

    private String createText() {
        return new String(random.ints(TEXT_LENGTH, 'a', 'z').toArray(), 0, TEXT_LENGTH);
    }

    private static long getCommitIndex(SimulatedNode node) {
        return node.getRaftGroup(0).getCommitIndex();
    }
}
