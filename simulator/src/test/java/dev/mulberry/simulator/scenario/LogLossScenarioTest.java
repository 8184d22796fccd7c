package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.session.Queries;
import dev.mulberry.raft.RaftStatus.WaitReason;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica that has lost part of its log must remember that, through any number of starts, until it has recovered. */
class LogLossScenarioTest extends Scenario {
    enum Damage {
        FLIPPED_BITS,
        MISSING_NEWEST_FILE,
        TRUNCATED_NEWEST_FILE,
        MISSING_DIRECTORY,
        DAMAGED_SNAPSHOT
    }

    private SimulatedClient trader;

    @BeforeEach
    void startSite() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null));
        trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
    }

    @ParameterizedTest
    @EnumSource
    void attestRefusesADamagedDiskAfterEveryStart(Damage damage) throws IOException {
        tradeUntilEveryNodeHasASnapshot();
        getNode("a1").cutPower();
        getNode("a3").cutPower();
        damageDisk(getNode("a2"), damage);

        for (int startCount = 0; startCount < 3; startCount++) {
            restartNode("a2");
            runForMillis(2000);

            assertThat(getRaftGroup("a2").getStatus().logLost()).isTrue();
            assertThatThrownBy(() -> simulation.awaitResult(simulation
                            .getOperator("a")
                            .sendQuery(Queries.runOperatorCommand("node.attest", List.of(List.of("a2"))))))
                    .hasMessageContaining("--accept-data-loss");
        }
    }

    /**
     * The first start quarantines the segments after the missing one, so the second replays segments that had been
     * released.
     */
    @Test
    void lossIsRememberedIfAllSnapshotsAreDamagedAndAnyLogFileIsMissing() throws IOException {
        SimulatedNode node = getNode("a2");
        WriteAheadLog log = node.getNode().getWriteAheadLog();
        MemoryFileSystem initialDisk = node.getDisk().copy();
        // The set-up has filled the first segment, so its file is the last to be used again.
        Set<String> usedPaths = new HashSet<>();
        while (usedPaths.size() < WriteAheadLog.listPaths(initialDisk).size()) {
            fillOrders(trader, 1);
            usedPaths.add(log.getSegmentPath());
        }
        byte[] firstSegment = initialDisk.getContents(log.getSegmentPath());
        MemoryFileSystem disk = node.getDisk().copy();
        disk.listPaths("snapshots/").forEach(path -> disk.flipBit(path, 100));

        for (String path : WriteAheadLog.listPaths(disk)) {
            node.replaceDisk(disk.copy());
            // One segment is missing, and the first is released but not overwritten.
            node.getDisk().setContents(path, firstSegment);
            node.start();
            restartNode("a2");

            assertThat(getRaftGroup("a2").getStatus().logLost())
                    .as("without %s", path)
                    .isTrue();
        }
    }

    @Test
    void damageIsRememberedIfTheStartIsInterruptedAtAnyFileChange() throws IOException {
        tradeUntilEveryNodeHasASnapshot();
        SimulatedNode node = getNode("a2");
        damageDisk(node, Damage.FLIPPED_BITS);
        MemoryFileSystem damagedDisk = node.getDisk();

        boolean isInterrupted = true;
        for (int changeCount = 0; isInterrupted; changeCount++) {
            node.replaceDisk(damagedDisk.copy());
            node.getDisk().failAfterChanges(changeCount);
            node.start();
            isInterrupted = !node.isRunning();
            node.cutPower();
            node.healAll();

            assertThat(getRaftGroup("a2").getStatus().logLost())
                    .as("after %d changes", changeCount)
                    .isTrue();
        }
    }

    @Test
    void damagedMajorityStillWaitsAfterASecondStart() throws IOException {
        tradeUntilEveryNodeHasASnapshot();
        getNode("a3").cutPower();
        damageDisk(getNode("a1"), Damage.FLIPPED_BITS);
        damageDisk(getNode("a2"), Damage.FLIPPED_BITS);

        for (int startCount = 0; startCount < 2; startCount++) {
            cyclePower("a");
            runForMillis(2000);

            assertThat(getRaftGroup("a2").getStatus().waitReason()).isEqualTo(WaitReason.ATTESTATION);
        }
        runCommand("a", "node.attest", "a2", "true");
    }

    @Test
    void emptyDiskCountsAsLostAfterARestartDuringItsCatchUp() {
        fillOrders(trader, 5);
        long lastIndex = getRaftGroup("a2").getLastIndex();
        restartOnDisk(getNode("a2"), new MemoryFileSystem());
        simulation.runUntil("a2 has received entries", () -> getRaftGroup("a2").getLastIndex() > 0);
        dropMessages(selectRaftAround("a2"));
        runForMillis(100);

        restartNode("a2");

        assertThat(getRaftGroup("a2").getLastIndex()).isStrictlyBetween(0L, lastIndex);
        assertThat(getRaftGroup("a2").getStatus().logLost()).isTrue();
    }

    @Test
    void lossIsForgottenAsSoonAsTheReplicaHasRecovered() throws IOException {
        tradeUntilEveryNodeHasASnapshot();
        damageDisk(getNode("a2"), Damage.FLIPPED_BITS);
        getNode("a2").start();
        simulation.runUntil("a2 has recovered", () -> getRaftGroup("a2").isRecovered());

        restartNode("a2");

        assertThat(getRaftGroup("a2").getStatus().logLost()).isFalse();
    }

    private void tradeUntilEveryNodeHasASnapshot() {
        while (!simulation.getNodes("a").stream()
                .allMatch(node -> node.getDisk().exists("snapshots/0.snapshot"))) {
            fillOrders(trader, 1);
        }
        fillOrders(trader, 20);
    }

    private void restartNode(String name) {
        getNode(name).cutPower();
        getNode(name).start();
    }

    private static void damageDisk(SimulatedNode node, Damage damage) throws IOException {
        String newestPath = node.getNode().getWriteAheadLog().getSegmentPath();
        MemoryFileSystem disk = node.getDisk();
        node.cutPower();
        switch (damage) {
            case FLIPPED_BITS -> WriteAheadLog.listPaths(disk).forEach(path -> disk.flipBit(path, 60 * Byte.SIZE));
            case MISSING_NEWEST_FILE -> disk.delete(newestPath);
            case TRUNCATED_NEWEST_FILE ->
                disk.setContents(newestPath, Arrays.copyOf(disk.getContents(newestPath), disk.getBlockBytes()));
            case MISSING_DIRECTORY -> {
                for (String path : disk.listPaths("wal/")) {
                    disk.delete(path);
                }
            }
            case DAMAGED_SNAPSHOT -> disk.flipBit("snapshots/0.snapshot", 100);
        }
    }
}
