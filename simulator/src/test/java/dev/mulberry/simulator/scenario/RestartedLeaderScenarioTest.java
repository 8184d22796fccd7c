package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.ControlLease;
import dev.mulberry.node.control.codec.ChangeLogHeadDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard elects a leader whose node has restarted, and has yet to hear the control leader of its site of six nodes. */
class RestartedLeaderScenarioTest extends Scenario {
    private static final int SHARD_ID = 3;
    private static final String REPLICA_NAMES = "a4 a5 a6";

    private Instrument instrument;
    private SimulatedClient dealer;
    private SimulatedClient trader;
    private TrackedRequest<Post> posting;

    @ParameterizedTest
    @CsvSource({"1, halt, resume", "3, halt, resume", "1, close, resume", "1, accounts.disable, accounts.enable"})
    void changeThatWasReportedAsInForceHolds(int siteCount, String command, String reverseCommand) {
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
        assertThat(awaitFilledQuantity(sendOrder())).isZero();
        runCommand("a", reverseCommand, argument);
        assertThat(awaitFilledQuantity(sendOrder())).isOne();
    }

    @Test
    void leaderThatNeverHearsItsControlLeaderLogsAHaltAndItsCancels() {
        startSites(1);
        Fault controlOutage = restartReplicasWithoutControlMessages();
        simulation.awaitLeader("a", SHARD_ID);
        runForMillis(2000);
        dealer.cancel(posting);
        runForMillis(ControlLease.DURATION.toMillis());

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
}
