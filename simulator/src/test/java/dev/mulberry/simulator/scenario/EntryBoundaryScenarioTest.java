package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large commands that no client awaits stay out of the requests' entry, and form entries that are quick to apply. */
class EntryBoundaryScenarioTest extends Scenario {
    @ParameterizedTest
    @CsvSource({"0, 0, 1", "1, 32, 1", "2, 500, 2", "6, 1500, 4"})
    void commandsBehindARequestFormTheExpectedEntries(int commandCount, int commandBytes, int expectedEntryCount) {
        NodeSettings settings = new NodeSettings(1, 1, 4 << 20, /* bufferScale= */ 32);
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3).withNodeSettings(settings), 1, null));
        Shard shard = awaitLeader("a").getShard(0);
        runForMillis(500);
        long initialIndex = shard.getRaftGroup().getLastIndex();

        shard.proposeRequest(createPaddedCommand(32), 0, 32);
        for (int count = 0; count < commandCount; count++) {
            shard.propose(createPaddedCommand(commandBytes), 0, commandBytes);
        }
        shard.requestPoll();
        runForMillis(100);

        assertThat(shard.getRaftGroup().getAppliedIndex() - initialIndex).isEqualTo(expectedEntryCount);
    }

    private static DirectBuffer createPaddedCommand(int length) {
        CommandWriter commands = new CommandWriter();
        int commandLength = commands.writeAdvanceFrontier();
        UnsafeBuffer command = new UnsafeBuffer(new byte[length]);
        command.putBytes(0, commands.getBuffer(), 0, commandLength);
        return command;
    }
}
