package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 returns after another voter has shut down cleanly. Node 1 is the first leader. */
class WitnessShutdownTest {
    private static final long SEVERAL_ELECTIONS_MILLIS = 5000;

    private final TestCluster cluster = TestCluster.startGroup(3);
    private final TestNode returningNode = cluster.getNode(3);
    private final TestDisk oldDisk = returningNode.disk.copyDurable();

    /** The cluster's checker fails if a committed command is missing. */
    @AfterEach
    void healAndConverge() {
        cluster.healNetwork();
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(TestNode::start);
        cluster.commitEverywhere();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void survivorCommitsWithAVoterThatWasPartitioned(int stoppedId) {
        cluster.isolate(3);
        cluster.runForMillis(32_000);
        shutDownNode(stoppedId);

        cluster.healNetwork();

        assertThat(cluster.measureMillis(cluster::commitCommand)).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void survivorCommitsWithAVoterThatRestartsOnAnyDisk(int stoppedId) {
        returningNode.kill();
        cluster.runForMillis(1000);
        cluster.commitCommand();
        shutDownNode(stoppedId);

        for (TestDisk disk : List.of(returningNode.disk, oldDisk, new TestDisk())) {
            returningNode.restartOn(disk);
            assertThat(cluster.measureMillis(cluster::commitCommand)).isLessThan(1000);
        }
    }

    @Test
    void restartedVoterWaitsForAnEntryThatOnlyTheStoppedOneHolds() {
        cluster.dropMessages(message -> message.receiverId() == 2);
        cluster.commitCommand();
        cluster.healNetwork();
        returningNode.cutPower();
        shutDownNode(1);

        returningNode.restartOn(oldDisk);

        assertWaitsFor(3, 1);
    }

    @Test
    void survivorDoesNotAnswerForAVoterThatHasStartedAgain() {
        shutDownNode(2);
        cluster.getNode(2).start();
        cluster.commitEverywhere();
        cluster.runForMillis(500);
        cluster.isolate(1);
        cluster.awaitLeaderOtherThan(1);
        cluster.commitCommand();

        returningNode.restartOn(oldDisk);
        cluster.healNetwork();
        cluster.isolate(2);

        assertWaitsFor(3, 2);
    }

    @Test
    void delayedShutdownDoesNotEndARegistrationWithTheNextIncarnation() {
        List<TestCluster.Message> lastMessages = cluster.holdMessages(message -> message.senderId() == 2);
        shutDownNode(2);
        cluster.healNetwork();
        cluster.getNode(2).start();
        cluster.commitEverywhere();
        cluster.isolate(3);
        cluster.runForMillis(32_000);
        cluster.isolate(2);
        lastMessages.forEach(cluster::deliver);
        cluster.runForMillis(1);

        cluster.healNetwork();
        cluster.isolate(2);

        assertWaitsFor(1, 2);
    }

    private void shutDownNode(int nodeId) {
        cluster.getNode(nodeId).shutDown();
        cluster.runForMillis(1000);
    }

    private void assertWaitsFor(int nodeId, int awaitedId) {
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(cluster.getNode(nodeId).getStatus().awaitedNodeIds()).containsExactly(awaitedId);
    }
}
