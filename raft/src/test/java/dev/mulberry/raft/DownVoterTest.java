package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Both survivors of a group of three must know that the third voter is down, whichever leads. Node 1 is the first
 * leader.
 */
class DownVoterTest {
    private static final long REGISTRATION_MILLIS = 800;

    private final TestCluster cluster = TestCluster.startGroup(3, 4);

    @Test
    void survivorsRegisterAfterACleanStopWhoseSocketsCloseLate() {
        getNode(3).group.shutDown();
        cluster.runForMillis(700);
        getNode(3).kill();

        assertRecoversAfterCrash(2);
    }

    @Test
    void survivorsRegisterIfTheLeadershipMovesRightAfterTheCrash() {
        cluster.runForMillis(1000);
        getNode(3).kill();
        cluster.runForMillis(100);
        cluster.transferLeadership(2);

        assertRecoversAfterCrash(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void survivorsRegisterAgainIfTheRestartedOneLeadsBriefly(int survivorId, int restartedId) {
        cluster.runForMillis(1000);
        getNode(3).kill();
        cluster.runForMillis(3000);
        assertRecoversAfterCrash(restartedId);
        if (cluster.awaitLeader().nodeId != restartedId) {
            cluster.transferLeadership(restartedId);
        }
        cluster.transferLeadership(survivorId);

        assertRecoversAfterCrash(restartedId);
    }

    /** Node 2 cannot tell that its witness has failed, and that witness would let it recover alone from an old disk. */
    @Test
    @ExpectedToFail(
            value = "a replica has promised its witness to join no quorum without it",
            withExceptions = MultipleFailuresError.class)
    void registeredReplicaCommitsWithTheReturningVoterAfterItsWitnessFails() {
        cluster.isolate(3);
        cluster.runForMillis(32_000);
        getNode(1).kill();
        cluster.healNetwork();
        cluster.runForMillis(5000);

        assertAll(
                () -> assertThat(getNode(2).getStatus().awaitedNodeIds()).isEmpty(),
                () -> assertThat(cluster.findLeader()).isPresent());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void survivorRegistersAgainAfterAnAttestationAndTheRemovalOfItsWitness(int leaderId) {
        cluster.runForMillis(1000);
        getNode(3).kill();
        cluster.runForMillis(3000);
        assertThat(getNode(2).group.getWitnessId()).isEqualTo(1);
        getNode(1).kill();
        getNode(3).start();
        cluster.runForMillis(3000);
        getNode(3).group.attestDisk();
        cluster.commitCommand();
        if (cluster.awaitLeader().nodeId != leaderId) {
            cluster.transferLeadership(leaderId);
        }
        cluster.replaceVoter(1, 4);
        cluster.runForMillis(3000);
        getNode(4).kill();

        assertRecoversAfterCrash(2);
    }

    @Test
    void voterRestartsBetweenAPromotionAndTheRemovalOfTheDownVoter() {
        getNode(3).kill();
        RaftGroup leader = getNode(1).group;
        cluster.runUntil(() -> leader.addLearner(4));
        cluster.runUntil(() -> leader.promoteLearner(4));
        cluster.commitCommand();

        getNode(2).restartOn(getNode(2).disk);
        cluster.runForMillis(5000);

        assertThat(getNode(2).getStatus().awaitedNodeIds()).isEmpty();
    }

    @Test
    void twoAnswersAmongFourVotersDoNotCoverACommitOfTheEarlierThree() {
        RaftGroup leader = getNode(1).group;
        cluster.runUntil(() -> leader.addLearner(4));
        cluster.runForMillis(500);
        TestDisk oldDisk = getNode(2).disk.copyDurable();
        cluster.isolate(1, 4);
        assertThat(leader.promoteLearner(4)).isTrue();
        cluster.awaitLeaderOtherThan(1);
        long commandId = cluster.commitCommand();

        getNode(2).restartOn(oldDisk);
        cluster.healNetwork();
        cluster.isolate(3);
        cluster.runForMillis(5000);

        assertThat(cluster.findLeader()).isEmpty();
        cluster.healNetwork();
        cluster.commitEverywhere();
        assertThat(cluster.awaitLeader().commands).contains(commandId);
    }

    private void assertRecoversAfterCrash(int nodeId) {
        cluster.runForMillis(REGISTRATION_MILLIS);
        long commandId = cluster.commitCommand();
        getNode(nodeId).kill();
        getNode(nodeId).start();

        assertThat(cluster.measureMillis(cluster::commitCommand)).isLessThan(1000);
        assertThat(cluster.awaitLeader().commands).contains(commandId);
    }

    private TestNode getNode(int nodeId) {
        return cluster.getNode(nodeId);
    }
}
