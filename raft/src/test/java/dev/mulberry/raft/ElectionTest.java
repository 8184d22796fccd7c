package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.raft.RaftStatus.RoleName;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations are virtual, with a one-way delay of 0.1 ms and syncs of up to 0.5 ms. */
class ElectionTest {
    private static final int FAILOVER_COUNT = 100;

    private TestCluster cluster = TestCluster.startGroup(3);

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void healthyGroupKeepsItsLeader(int voterCount) {
        cluster = TestCluster.startGroup(voterCount);
        long term = cluster.awaitLeader().group.getTerm();
        cluster.runForMillis(60_000);

        assertThat(cluster.awaitLeader().group.getTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void replacesAKilledLeaderWithinThirtyMilliseconds(int voterCount) {
        assertThat(measureWorstFailoverMillis(voterCount, true)).isLessThanOrEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void replacesASilentLeaderSoonAfterTheElectionTimeout(int voterCount) {
        assertThat(measureWorstFailoverMillis(voterCount, false)).isLessThanOrEqualTo(305);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void followerWithALargeApplyBacklogDoesNotSucceedAKilledLeader(int laggingNodeId) {
        TestNode laggingNode = cluster.getNode(laggingNodeId);
        laggingNode.applyPaused = true;
        while (laggingNode.group.getUnappliedBytes() < cluster.settings.maxInFlightBytes() / 2) {
            cluster.commitCommand();
        }
        cluster.runForMillis(100);

        cluster.getNode(1).kill();
        cluster.runForMillis(100);

        assertThat(laggingNode.group.getLeaderId()).isNotIn(laggingNodeId, 1, RaftGroup.NO_NODE);
    }

    @Test
    void voterStandsAtOnceIfItsCandidateIsKilledBeforeTheVoteIsDurable() {
        RaftGroup drainedLeader = cluster.getNode(1).group;
        long term = drainedLeader.getTerm();
        cluster.runUntil(() -> drainedLeader.transferLeadership(2));
        drainedLeader.setPreferNotToLead(true);
        cluster.runUntil(() -> cluster.getNode(3).group.getTerm() > term);

        cluster.getNode(2).kill();

        assertThat(cluster.measureMillis(() -> cluster.awaitLeaderOtherThan(1))).isLessThan(20);
    }

    @Test
    void messageOfTheLeaderThatFollowsItsResetDoesNotPostponeTheElection() {
        List<TestCluster.Message> lateMessages =
                cluster.holdMessages(message -> message.senderId() == 1 && message.receiverId() == 2);
        cluster.commitCommand();
        assertThat(lateMessages).isNotEmpty();
        cluster.healNetwork();
        cluster.getNode(1).cutPower();
        for (TestNode follower : List.of(cluster.getNode(2), cluster.getNode(3))) {
            follower.schedule(0, () -> follower.group.onPeerDisconnected(1, cluster.nowNanos));
        }
        lateMessages.forEach(cluster::deliver);

        assertThat(cluster.measureMillis(() -> cluster.awaitLeaderOtherThan(1))).isLessThan(20);
    }

    @Test
    void followerThatWasPartitionedOrLostAConnectionDoesNotDisruptTheLeader() {
        long term = cluster.awaitLeader().group.getTerm();
        cluster.dropMessages(message -> message.involves(1) && message.involves(3));
        cluster.runForMillis(3000);
        cluster.healNetwork();
        cluster.commitEverywhere();
        TestNode follower = cluster.getNode(2);
        follower.schedule(0, () -> follower.group.onPeerDisconnected(1, cluster.nowNanos));
        cluster.runForMillis(3000);

        assertThat(cluster.nodes).allMatch(node -> node.group.getTerm() == term && node.group.getLeaderId() == 1);
    }

    @Test
    void leaderThatHearsNobodyResigns() {
        cluster.dropMessages(message -> message.receiverId() == 1);

        assertThat(cluster.measureMillis(() -> cluster.awaitLeaderOtherThan(1))).isLessThan(400);
        assertThat(cluster.getNode(1).isServingLeader()).isFalse();
    }

    @Test
    void electsALeaderOnDisksSlowerThanTheElectionTimeout() {
        cluster.maxSyncNanos = 2000 * TestCluster.MILLISECOND;
        cluster.getNode(1).kill();

        cluster.commitCommand();
    }

    @Test
    void electsALeaderWhileEveryLogIsFull() {
        cluster.nodes.forEach(node -> node.logFull = true);
        cluster.getNode(1).kill();

        cluster.runUntil(() -> cluster.getNode(2).group.getLeaderId() > 1);
    }

    @Test
    void electsALeaderWhenARoundTripExceedsTheElectionTimeout() {
        cluster.delayNanos = 2 * cluster.settings.electionTimeoutNanos();
        cluster.getNode(1).kill();

        cluster.commitCommand();
    }

    @Test
    void transferTakesAFewMillisecondsAndAppliesEarlierProposalsFirst() {
        long commandId = cluster.propose(cluster.getNode(1));

        assertThat(cluster.measureMillis(() -> cluster.transferLeadership(2))).isLessThanOrEqualTo(4);
        assertThat(cluster.getNode(1).commands).contains(commandId);
    }

    /** See journal/bugs/nodes/saturated-leader-keeps-leaderships.md. */
    @Test
    void leaderWithAConstantApplyBacklogTransfersItsLeadership() {
        TestNode leader = cluster.getNode(1);
        leader.applyPaused = true;

        // The leader applies only every 300 ms, and has a new command at the start of each attempt.
        for (int attempt = 0; attempt < 10 && leader.isServingLeader(); attempt++) {
            cluster.propose(leader);
            cluster.runForMillis(1);
            assertThat(leader.group.transferLeadership(2)).isTrue();
            cluster.propose(leader);
            cluster.runForMillis(300);
            leader.schedule(0, () -> {
                var _ = leader.group.applyEntries(Integer.MAX_VALUE);
            });
            cluster.runForMillis(10);
        }
        leader.applyPaused = false;

        assertThat(cluster.awaitLeader().nodeId).isEqualTo(2);
        assertThat(cluster.eventCounts).doesNotContainKey("transfer failed");
    }

    @Test
    void transferCountsAsPlannedOnlyOnceItRaisesTheTerm() {
        RaftStatus initial = cluster.getNode(2).group.getStatus();
        cluster.runUntil(() -> cluster.getNode(1).group.transferLeadership(2));

        assertThat(cluster.getNode(2).group.getStatus().plannedElectionCount())
                .isEqualTo(initial.plannedElectionCount());
        cluster.runUntil(() -> cluster.getNode(2).group.getTerm() > initial.term());
        assertThat(cluster.getNode(2).group.getStatus().plannedElectionCount())
                .isEqualTo(initial.plannedElectionCount() + 1);
    }

    @Test
    void failedTransferKeepsTheCommandsProposedMeanwhile() {
        TestNode leader = cluster.getNode(1);
        assertThat(leader.group.transferLeadership(2)).isTrue();
        cluster.isolate(2);
        long firstId = cluster.propose(leader);
        long secondId = cluster.propose(leader);
        cluster.runUntil(() -> leader.group.getUnappliedBytes() == 0);

        assertThat(leader.commands).endsWith(firstId, secondId);
        assertThat(cluster.eventCounts).containsEntry("transfer failed", 1);
    }

    @Test
    void leaderWithAHungDiskCommitsOnItsFollowersAndHandsOver() {
        TestNode leader = cluster.getNode(1);
        leader.diskHung = true;
        assertThat(cluster.measureMillis(cluster::commitCommand)).isLessThanOrEqualTo(2);

        leader.schedule(0, () -> leader.group.setPreferNotToLead(true));

        assertThat(cluster.measureMillis(() -> cluster.awaitLeaderOtherThan(1))).isLessThanOrEqualTo(4);
    }

    @Test
    void replicaThatPrefersNotToLeadLeadsOnlyWhileNoOtherCan() {
        cluster.getNode(2).group.setPreferNotToLead(true);
        cluster.getNode(1).kill();
        assertThat(cluster.awaitLeader().nodeId).isEqualTo(3);

        cluster.getNode(3).group.setPreferNotToLead(true);
        cluster.runForMillis(3000);
        assertThat(cluster.getNode(3).isServingLeader()).isTrue();

        cluster.getNode(1).start();
        assertThat(cluster.awaitLeaderOtherThan(3).nodeId).isEqualTo(1);
    }

    @Test
    void leaderThatPrefersNotToLeadHandsOverToAWarmingVoterIfNoMajorityIsWarm() {
        cluster.getNode(2).group.setWarmingUp(true);
        cluster.runForMillis(100);
        assertThat(cluster.getNode(1).getStatus().successorIds()).containsExactly(3);

        cluster.getNode(3).kill();
        cluster.getNode(1).group.setPreferNotToLead(true);

        assertThat(cluster.awaitLeaderOtherThan(1).nodeId).isEqualTo(2);
    }

    @Test
    void scenario08KeepsOneLeaderPerTermWithLateMessagesAndALostVote() {
        List<TestCluster.Message> lateMessages = cluster.holdMessages(message -> message.involves(1));
        long commandId = cluster.propose(cluster.getNode(1));
        cluster.getNode(3).diskHung = true;
        cluster.getNode(3).group.setPreferNotToLead(true);
        cluster.runUntil(() -> cluster.getNode(2).getStatus().role() == RoleName.CANDIDATE);
        cluster.runForMillis(200);
        assertThat(cluster.getNode(2).getStatus().role())
                .as("role without a durable vote")
                .isEqualTo(RoleName.CANDIDATE);
        long contestedTerm = cluster.getNode(2).group.getTerm();

        cluster.getNode(3).restartOn(cluster.getNode(3).disk);
        cluster.healNetwork();
        TestNode leader = cluster.awaitLeader();
        lateMessages.forEach(cluster::deliver);
        cluster.commitEverywhere();

        assertThat(leader.group.getTerm()).isGreaterThan(contestedTerm);
        assertThat(leader.commands).filteredOn(id -> id == commandId).hasSizeLessThanOrEqualTo(1);
    }

    /** Stops each leader in turn, while one follower lacks the last entry. */
    private long measureWorstFailoverMillis(int voterCount, boolean resetConnections) {
        cluster = TestCluster.startGroup(voterCount);
        long worstMillis = 0;
        for (int failover = 0; failover < FAILOVER_COUNT; failover++) {
            TestNode leader = cluster.awaitLeader();
            cluster.isolate(leader.nodeId % voterCount + 1);
            cluster.commitCommand();
            leader.cutPower();
            cluster.healNetwork();
            if (resetConnections) {
                cluster.resetConnections(leader.nodeId);
            }
            worstMillis = Math.max(worstMillis, cluster.measureMillis(cluster::awaitLeader));
            leader.start();
            cluster.commitEverywhere();
        }
        return worstMillis;
    }
}
