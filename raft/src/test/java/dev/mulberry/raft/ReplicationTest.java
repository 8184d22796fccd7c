package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.raft.RaftStatus.WaitReason;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ReplicationTest {
    private final TestCluster cluster = TestCluster.startGroup(3, 4);
    private final TestNode leader = cluster.getNode(1);

    @Test
    void scenario07NeverAppliesEntriesThatReachedOnlyAMinority() {
        cluster.isolate(1);
        long firstId = cluster.propose(leader);
        long secondId = cluster.propose(leader);
        cluster.awaitLeaderOtherThan(1);
        cluster.healNetwork();
        cluster.commitEverywhere();
        leader.restartOn(leader.disk);
        cluster.commitEverywhere();

        assertThat(cluster.checker.committedCommands).doesNotContain(firstId, secondId);
    }

    @Test
    void commitsEntriesOfAnEarlierTermOnlyThroughAnEntryOfItsOwn() {
        cluster.isolate(1);
        for (int number = 0; number < 200; number++) {
            cluster.propose(leader);
        }
        cluster.runForMillis(5);
        RaftStatus before = leader.getStatus();
        cluster.nodes.forEach(node -> node.restartOn(node.disk));
        cluster.healNetwork();

        cluster.runUntil(() -> leader.group.getCommitIndex() > before.commitIndex());

        assertThat(leader.group.getCommitIndex()).isGreaterThan(before.lastIndex());
    }

    @Test
    void commitsABatchWithOneMessageEachWayPerFollower() {
        cluster.runForMillis(1);
        cluster.eventCounts.clear();
        cluster.propose(leader);
        cluster.propose(leader);
        cluster.runForMillis(5);

        assertThat(leader.group.getUnappliedBytes()).isZero();
        assertThat(cluster.eventCounts).containsEntry("message", 4);
    }

    @Test
    void followerRefusesProposals() {
        assertThat(cluster.getNode(2).group.propose(new UnsafeBuffer(new byte[8]), 0, 8))
                .isFalse();
    }

    @Test
    void stopsSendingToAFollowerWhoseWindowIsFull() {
        TestNode follower = cluster.getNode(3);
        follower.logFull = true;
        commitCommands(500);

        RaftSettings settings = cluster.settings;
        assertThat(follower.group.getUnappliedBytes() - settings.maxInFlightBytes())
                .isBetween(0L, (long) settings.maxBatchBytes());
        follower.logFull = false;
        cluster.commitEverywhere();
        assertThat(cluster.eventCounts).doesNotContainKey("snapshot installed");
    }

    @Test
    void followerBehindTheRetainedLogInstallsASnapshotAndRestartsFromIt() {
        TestNode follower = cluster.getNode(3);
        follower.kill();
        cluster.runForMillis(1000);
        commitCommands(500);
        follower.start();
        cluster.commitEverywhere();
        follower.restartOn(follower.disk);
        cluster.commitEverywhere();

        assertThat(cluster.eventCounts).containsEntry("snapshot installed", 1);
    }

    @Test
    void catchUpIsUrgentWhileTheMajorityWaitsForIt() {
        startHungCatchUp(cluster.getNode(3));
        assertThat(cluster.eventCounts).doesNotContainKey("snapshot awaited by majority");

        cluster.getNode(2).kill();
        cluster.runUntil(() -> cluster.eventCounts.containsKey("snapshot awaited by majority"));

        assertThat(leader.group.isCatchUpUrgent(3)).isTrue();
    }

    @Test
    void catchUpIsUrgentBeforeTheLeaderDiscardsTheEntriesThatFollowIt() {
        TestNode follower = cluster.getNode(3);
        startHungCatchUp(follower);

        while (!leader.group.isCatchUpUrgent(3)) {
            assertThat(leader.group.getRetainedBytes()).isLessThan(cluster.settings.maxRetainedBytes() / 3);
            commitCommands(100);
        }

        follower.snapshotFetchHung = false;
        cluster.commitEverywhere();
        assertThat(leader.group.isCatchUpUrgent(3)).isFalse();
    }

    @Test
    void catchUpIsUrgentIfTheHostTrimsTheEntriesThatFollowIt() {
        startHungCatchUp(cluster.getNode(3));
        commitCommands(100);

        leader.group.trimRetainedEntries(0);

        assertThat(leader.group.isCatchUpUrgent(3)).isTrue();
    }

    private void startHungCatchUp(TestNode follower) {
        follower.kill();
        cluster.runForMillis(1000);
        commitCommands(500);
        cluster.runForMillis(100);
        follower.snapshotFetchHung = true;
        follower.start();
        cluster.runUntil(() -> cluster.eventCounts.containsKey("snapshot required"));
        assertThat(leader.group.isCatchUpUrgent(follower.nodeId)).isFalse();
    }

    @Test
    void checkpointMakesAllEarlierRecordsObsolete() {
        cluster.isolate(1);
        cluster.propose(leader);
        cluster.runForMillis(5);
        RaftStatus expected = leader.getStatus();
        int obsoleteCount = leader.disk.records.size();
        leader.takeSnapshot();
        cluster.runForMillis(20);

        leader.disk.releasedCount = obsoleteCount;
        leader.restartOn(leader.disk);

        assertThat(leader.getStatus())
                .extracting(RaftStatus::term, RaftStatus::lastIndex, RaftStatus::configuration)
                .containsExactly(expected.term(), expected.lastIndex(), expected.configuration());
    }

    @Test
    void pausedApplyStillCommits() {
        leader.applyPaused = true;
        long commandId = cluster.propose(leader);
        cluster.runUntil(() -> cluster.getNode(2).commands.contains(commandId));
        assertThat(leader.commands).doesNotContain(commandId);

        leader.applyPaused = false;
        cluster.runUntil(() -> leader.commands.contains(commandId));
    }

    @Test
    void removedReplicaDropsItsLogAndCanBeAddedAgain() {
        TestNode removed = cluster.getNode(3);
        cluster.replaceVoter(3, 4);
        cluster.runForMillis(1000);
        removed.restartOn(removed.disk);
        cluster.runForMillis(1000);

        assertThat(removed.commands).isEmpty();
        assertThat(removed.group.isMember()).isFalse();
        assertThat(removed.getStatus().waitReason()).isEqualTo(WaitReason.CONTACT);

        cluster.replaceVoter(2, 3);
        cluster.commitEverywhere();
        assertThat(removed.commands).isEqualTo(leader.commands);
    }

    @Test
    void replicaThatWasReplacedWhileDownLearnsItAtStart() {
        TestNode removed = cluster.getNode(3);
        removed.kill();
        cluster.replaceVoter(3, 4);
        removed.start();

        cluster.runUntil(() -> !removed.group.isMember());
    }

    @Test
    void refusesMembershipChangesThatWouldRiskTheMajority() {
        cluster.isolate(3, 4);
        cluster.runForMillis(500);
        assertThat(leader.group.removeMember(2))
                .as("removal of the only live follower")
                .isFalse();
        assertThat(leader.group.removeMember(1)).as("removal of the leader").isFalse();
        assertThat(leader.group.addLearner(4)).isTrue();
        assertThat(leader.group.removeMember(3))
                .as("second change before the first commits")
                .isFalse();
        cluster.commitCommand();
        assertThat(leader.group.promoteLearner(4))
                .as("promotion of an empty learner")
                .isFalse();
    }

    private void commitCommands(int commandCount) {
        for (int number = 0; number < commandCount; number++) {
            cluster.commitCommand();
        }
    }
}
