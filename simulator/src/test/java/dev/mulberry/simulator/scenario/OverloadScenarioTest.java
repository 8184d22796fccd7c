package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Dealers at every site send five times the cancels that the nodes can serve, and then stop. */
class OverloadScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 4;
    private static final int DEALER_COUNT = 90;
    private static final int TRADER_COUNT = 30;
    private static final int LOAD_MILLIS = 3000;
    private static final int STEP_MILLIS = 100;
    private static final int CANCELS_PER_STEP = 16;
    private static final Duration EVENT_COST = Duration.ofNanos(100_000);
    private static final Duration MAX_RECOVERY = Duration.ofSeconds(20);

    /** The default delay after which a session relays a cancel. */
    private static final Duration MAX_TRADER_LATENCY = Duration.ofSeconds(3);

    private long sentCount;

    @Test
    void overloadEndsSoonAfterItsLoadAndCausesLittleFurtherWork() {
        startCluster(new Simulation(
                ClusterSettings.DEFAULT
                        .withNodeCounts(1, 1, 1)
                        .withReplicaCount(1)
                        .withShardCount(SHARD_COUNT)
                        .withNodeSettings(new NodeSettings(1, 1, 64 << 20, 16)),
                1,
                null));
        List<Canceller> dealers = connectAccounts("dealer", DEALER_COUNT);
        List<Canceller> traders = connectAccounts("trader", TRADER_COUNT);
        runForMillis(1000);
        long connectionCount = sumCounter("gateway_connections_opened");
        simulation.getLiveNodes().forEach(node -> node.setEventCost(EVENT_COST));

        for (int step = 0; step < LOAD_MILLIS / STEP_MILLIS; step++) {
            dealers.forEach(dealer -> dealer.sendCancels(CANCELS_PER_STEP));
            traders.forEach(trader -> trader.sendCancels(1));
            runForMillis(STEP_MILLIS);
        }
        long deadlineNanos = getNowNanos() + MAX_RECOVERY.toNanos();
        while (getNowNanos() < deadlineNanos && !dealers.stream().allMatch(Canceller::isAnswered)) {
            runForMillis(STEP_MILLIS);
        }
        simulation.getLiveNodes().forEach(node -> node.setEventCost(Duration.ZERO));

        assertThat(dealers).allMatch(Canceller::isAnswered);
        assertThat(sumCounter("gateway_requests")).isLessThan(sentCount * 5 / 4);
        // A trader's cancels do not wait for the dealers' backlog, so only dealers relay.
        assertThat(traders).allMatch(Canceller::isAnswered);
        assertThat(traders.stream()
                        .mapToLong(trader -> trader.maxLatencyNanos)
                        .max()
                        .orElseThrow())
                .isLessThan(MAX_TRADER_LATENCY.toNanos());
        assertThat(sumCounter("gateway_connections_opened") - connectionCount).isLessThanOrEqualTo(2 * DEALER_COUNT);
    }

    private List<Canceller> connectAccounts(String role, int accountCount) {
        List<List<String>> rows = IntStream.range(0, accountCount)
                .mapToObj(index -> List.of("busy-" + role + "-" + index, role, Cluster.SECRET, "", ""))
                .toList();
        simulation.awaitResult(
                simulation.getOperator("a").sendQuery(Queries.runOperatorCommand("accounts.load", rows)));
        runForMillis(1000);
        return IntStream.range(0, accountCount)
                .mapToObj(index -> new Canceller(index % 3, rows.get(index).getFirst()))
                .toList();
    }

    private long sumCounter(String counterName) {
        return simulation.getLiveNodes().stream()
                .mapToLong(node -> getCounter(node.getName(), counterName))
                .sum();
    }

    private long getNowNanos() {
        return simulation.getCluster().getScheduler().getNowNanos();
    }

    /** A session that measures the time to its own site's first answer to each cancel. */
    private final class Canceller implements SessionListener {
        private final Map<Long, Long> sentNanosById = new HashMap<>();
        private final SessionDriver session;
        private long lastRequestId;
        private long maxLatencyNanos;

        Canceller(int site, String account) {
            session = new SessionDriver(simulation.getCluster(), site, account, this);
        }

        void sendCancels(int cancelCount) {
            for (int index = 0; index < cancelCount; index++) {
                lastRequestId += 2;
                sentNanosById.put(lastRequestId, getNowNanos());
                session.sendNewRequest(new Cancel(
                        lastRequestId,
                        simulation.getInstruments().get((int)
                                (sentCount++ % simulation.getInstruments().size())),
                        lastRequestId - 1));
            }
        }

        boolean isAnswered() {
            return sentNanosById.isEmpty();
        }

        @Override
        public void onReport(Report report) {
            Long sentNanos = sentNanosById.remove(report.requestId());
            if (sentNanos != null) {
                maxLatencyNanos = Math.max(maxLatencyNanos, getNowNanos() - sentNanos);
            }
        }

        @Override
        public void onRepeatedAnswer(Report report) {
            onReport(report);
        }
    }
}
