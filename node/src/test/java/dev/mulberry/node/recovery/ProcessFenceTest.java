package dev.mulberry.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.mulberry.clock.TimeSource;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A node restarts after its wall clock was set back, so its peer remembers a higher generation. */
class ProcessFenceTest implements TimeSource {
    private static final int NODE_ID = 0;
    private static final int PEER_ID = 1;

    private long wallNanos = TimeUnit.HOURS.toNanos(2);
    private long monotonicNanos;
    private final ProcessFence peer = new ProcessFence(PEER_ID, this);

    @Test
    void processThatMeetsItsFirstPeerLateIsAdmitted() {
        ProcessFence process = restartAfterClockStep();
        monotonicNanos += TimeUnit.MINUTES.toNanos(10);

        exchangeTables(process);

        assertThat(process.isLocalProcessSuperseded()).isFalse();
        assertThat(peer.admitsProcess(NODE_ID, process.getTable().getGeneration(NODE_ID)))
                .isTrue();
    }

    @Test
    void processThatHasMetAPeerRaisesItsGenerationOnlyInItsFirstMinute() {
        ProcessFence process = restartAfterClockStep();
        process.mergeTable(new ProcessFence(PEER_ID + 1, this).getTable());
        monotonicNanos += TimeUnit.MINUTES.toNanos(1);

        exchangeTables(process);

        assertThat(process.isLocalProcessSuperseded()).isTrue();
    }

    @Test
    void processIsSupersededAtItsFirstContactByOneThatStartedLater() {
        ProcessFence process = restartAfterClockStep();
        monotonicNanos += TimeUnit.MINUTES.toNanos(10);
        exchangeTables(new ProcessFence(NODE_ID, this));

        exchangeTables(process);

        assertThat(process.isLocalProcessSuperseded()).isTrue();
    }

    @Test
    void delayedTableDoesNotSupersedeTheLatestProcess() {
        ProcessFence process = restartAfterClockStep();
        GenerationTable table = peer.getTable();
        monotonicNanos += TimeUnit.SECONDS.toNanos(3);

        process.mergeTable(table);

        assertThat(process.isLocalProcessSuperseded()).isFalse();
        assertThat(process.getTable().getGeneration(NODE_ID)).isGreaterThan(table.getGeneration(NODE_ID));
    }

    /** The process may have acknowledged entries, and cannot tell this table from a prompt one about a successor. */
    @Test
    @ExpectedToFail(
            value = "a generation table does not say how old it is",
            withExceptions = MultipleFailuresError.class)
    void delayedTableDoesNotSupersedeAProcessWhoseFirstPeerHadForgottenItsPredecessor() {
        ProcessFence process = restartAfterClockStep();
        GenerationTable table = peer.getTable();
        process.mergeTable(new ProcessFence(PEER_ID + 1, this).getTable());
        monotonicNanos += TimeUnit.SECONDS.toNanos(3);

        process.mergeTable(table);

        assertAll(() -> assertThat(process.isLocalProcessSuperseded()).isFalse());
    }

    @Override
    public long getWallNanos() {
        return wallNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos;
    }

    private ProcessFence restartAfterClockStep() {
        exchangeTables(new ProcessFence(NODE_ID, this));
        wallNanos -= TimeUnit.HOURS.toNanos(1);
        monotonicNanos += TimeUnit.SECONDS.toNanos(2);
        return new ProcessFence(NODE_ID, this);
    }

    private void exchangeTables(ProcessFence process) {
        process.mergeTable(peer.getTable());
        peer.mergeTable(process.getTable());
    }
}
