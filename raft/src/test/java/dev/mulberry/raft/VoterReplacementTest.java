package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Restarts while node 4 replaces node 3, which is down. Node 1 is the first leader. */
class VoterReplacementTest {
    private static final long SEVERAL_ELECTIONS_MILLIS = 5000;

    enum Phase {
        PROMOTION_APPENDED,
        PROMOTION_COMMITTED,
        REMOVAL_APPENDED
    }

    private final TestCluster cluster = TestCluster.startGroup(3, 4);
    private final RaftGroup leader = cluster.getNode(1).group;

    /** The cluster's checker fails if a committed command is missing. */
    @AfterEach
    void healAndConverge() {
        cluster.healNetwork();
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(TestNode::start);
        cluster.commitEverywhere();
    }

    @CartesianTest
    void anyLiveVoterRestartsOnAnyDisk(
            @Values(ints = {1, 2, 4}) int nodeId,
            @CartesianTest.Enum Phase phase,
            @Values(booleans = {false, true}) boolean usesOldDisk) {
        TestNode node = cluster.getNode(nodeId);
        TestDisk oldDisk = node.disk.copyDurable();
        cluster.getNode(3).cutPower();
        promoteNode4();
        if (phase == Phase.PROMOTION_COMMITTED) {
            cluster.commitCommand();
        } else if (phase == Phase.REMOVAL_APPENDED) {
            cluster.runUntil(() -> leader.removeMember(3));
        }
        leader.poll(cluster.nowNanos);

        node.kill();
        cluster.runForMillis(2000);
        node.restartOn(usesOldDisk ? oldDisk : node.disk);

        assertThat(cluster.measureMillis(cluster::commitCommand)).isLessThan(1500);
        cluster.runUntil(node.group::isRecovered);
    }

    @Test
    void registeredLeaderCommitsNothingWithTheNewVoterAlone() {
        cluster.getNode(3).cutPower();
        promoteNode4();
        cluster.runUntil(() -> leader.removeMember(3));
        cluster.isolate(2);

        long commandId = cluster.propose(cluster.getNode(1));
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(cluster.checker.committedCommands).doesNotContain(commandId);
        assertThat(leader.getStatus().awaitedNodeIds()).containsExactly(2);
    }

    @Test
    void leaderRemovesItsWitnessOnlyAfterTheRevocation() {
        cluster.getNode(3).cutPower();
        promoteNode4();
        cluster.commitCommand();

        assertThat(leader.removeMember(2)).isFalse();
        cluster.runUntil(() -> leader.removeMember(2));
    }

    @Test
    void registrationIsVoidOnceAThirdVoterLeadsFour() {
        cluster.runUntil(() -> leader.addLearner(4));
        cluster.runForMillis(500);
        cluster.getNode(2).shutDown();
        cluster.transferLeadership(3);
        cluster.runUntil(() -> cluster.getNode(3).group.promoteLearner(4));
        cluster.commitCommand();

        cluster.isolate(1, 2);
        cluster.getNode(2).start();
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(cluster.getNode(2).getStatus().awaitedNodeIds()).containsExactly(3, 4);
    }

    @Test
    void twoAnswersWithoutRegistrationsDoNotCoverACommitOfTheLaterThree() {
        promoteNode4();
        cluster.commitEverywhere();
        cluster.transferLeadership(4);
        cluster.runForMillis(500);
        TestDisk oldDisk = cluster.getNode(4).disk.copyDurable();
        cluster.isolate(3, 4);
        assertThat(cluster.getNode(4).group.removeMember(1)).isTrue();
        cluster.commitCommand();

        cluster.getNode(4).restartOn(oldDisk);
        cluster.healNetwork();
        cluster.isolate(3);
        cluster.runForMillis(SEVERAL_ELECTIONS_MILLIS);

        assertThat(cluster.findLeader()).isEmpty();
    }

    @Test
    void voterThatOnlyTheLeaderCannotReachIsReplaced() {
        cluster.dropMessages(message -> message.involves(1) && message.involves(3));
        cluster.runForMillis(1000);

        assertThat(cluster.measureMillis(() -> cluster.replaceVoter(3, 4))).isLessThan(3000);
    }

    private void promoteNode4() {
        cluster.runUntil(() -> leader.addLearner(4));
        cluster.runForMillis(1000);
        cluster.runUntil(() -> leader.promoteLearner(4));
    }
}
