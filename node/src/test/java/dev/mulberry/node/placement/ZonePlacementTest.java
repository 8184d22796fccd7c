package dev.mulberry.node.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.node.control.CommandException;
import dev.mulberry.node.placement.codec.Action;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site is written as a string, whose character at index i is the zone of node i + 1. */
class ZonePlacementTest {
    private static final int SETTLE_SECONDS = 200;

    @ParameterizedTest
    @CsvSource({"xyz, 3", "xxyyzz, 3", "xxxxyyyyzzzz, 3", "xyzxyzxyzxyz, 3", "wwxxyyzz, 3", "xxxyyyzzz, 5"})
    void newSiteIsSpreadAndBalancedWithoutAMove(String zones, int replicaCount) {
        ModelSite site = new ModelSite(zones, replicaCount);
        site.applyPeakLoad(0);

        assertThat(site.runForSeconds(60)).isEmpty();
        assertThat(listDependentGroups(site, zones)).isEmpty();
        LongSummaryStatistics counts = site.getPlacements().stream()
                .mapToLong(NodePlacement::replicaCount)
                .summaryStatistics();
        assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"xxxyz, 3", "xxyyz, 5", "xxxyy, 5"})
    void controlGroupHasFiveVotersUnlessOnlyThreeSurviveAZone(String zones, int expectedCount) {
        ModelSite site = new ModelSite(zones, 3);
        site.runForSeconds(SETTLE_SECONDS);

        assertThat(site.groups.getLast().voters).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"xxyyzz, 3", "xxxxyyyyzzzz, 3", "xxxxxyz, 3", "xxxyyyzzz, 5"})
    void zonesThatAreDeclaredLaterMoveTheReplicasApart(String zones, int replicaCount) {
        ModelSite site = new ModelSite(zones.length(), replicaCount);
        site.setZones(zones);
        site.surveySite();
        assertThat(listDependentGroups(site, zones)).isNotEmpty();
        assertThat(site.monitor.listProblems()).anyMatch(problem -> problem.contains("would stop if zone x failed"));

        site.runForSeconds(SETTLE_SECONDS);

        assertThat(listDependentGroups(site, zones)).isEmpty();
        assertThat(site.monitor.listProblems()).isEmpty();
        assertThat(site.runForSeconds(60)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 25})
    void noShardDependsOnAZoneAfterAnyRoundOfAddsDrainsAndRemovals(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StringBuilder zones = new StringBuilder("xyzxyz");
        ModelSite site = new ModelSite(zones.toString(), 3);
        site.applyPeakLoad(0.3);
        int stepCount = 0;
        for (int round = 0; round < 300; round++) {
            if (round % 10 == 0 && zones.length() < 12 && random.nextInt(3) == 0) {
                site.setZones(zones.append("xyz".charAt(random.nextInt(3))).toString());
            } else if (round % 10 == 0) {
                requestState(
                        site,
                        1 + random.nextInt(zones.length()),
                        List.of(NodeState.values()).get(random.nextInt(3)));
            }
            stepCount += site.runForSeconds(1).size();
            assertThat(listDependentGroups(site, zones.toString()))
                    .as("round %d in zones %s", round, zones)
                    .allMatch(group -> group.voters.size() % 2 == 0 && needsSurplusVoter(site, group));
        }
        assertThat(stepCount).isGreaterThan(100);
    }

    @Test
    void removalWaitsForTheNewNodeOfTheSameZone() {
        ModelSite site = new ModelSite("xyzyz", 3);
        site.runForSeconds(30);
        site.setZones("xyzyzx");
        site.setState(1, NodeState.REMOVED);

        assertThat(site.runForSeconds(9)).noneMatch(step -> step.action() == Action.ADD_LEARNER);
        site.runForSeconds(SETTLE_SECONDS);
        assertThat(site.groups).allMatch(group -> group.voters.contains(6) && !group.voters.contains(1));
    }

    @Test
    void refusesToRemoveTheLastNodeOfAZoneUnlessItIsDown() {
        ModelSite site = new ModelSite("xyzxy", 3);
        site.runForSeconds(30);
        assertThatThrownBy(() -> NodeCommands.requireSpareNodes(3, site.surveySite(), site.data))
                .hasMessageContaining("cannot remove a3")
                .hasMessageContaining("the loss of one zone would stop shards");

        site.stopNode(3);
        site.runForSeconds(11);
        NodeCommands.requireSpareNodes(3, site.surveySite(), site.data);
    }

    @Test
    void lostZoneIsRebuiltInTheOthersAndRefilledWhenItReturns() {
        String zones = "xyzxyz";
        ModelSite site = new ModelSite(zones, 3);
        site.stopNode(3);
        site.stopNode(6);
        site.runForSeconds(15 * 60 + SETTLE_SECONDS, 2);
        assertThat(site.groups).allMatch(group -> !group.voters.contains(3) && !group.voters.contains(6));
        assertThat(site.monitor.listProblems()).isNotEmpty();

        site.stoppedNodeIds.clear();
        site.runForSeconds(SETTLE_SECONDS);
        assertThat(listDependentGroups(site, zones)).isEmpty();
        assertThat(site.groups.getLast().voters).hasSize(5);
    }

    /**
     * The control group passes four voters between three and five. A leader with no eligible successor needs the new
     * voter as one.
     */
    private static boolean needsSurplusVoter(ModelSite site, ModelSite.Group group) {
        SiteView view = site.surveySite();
        return (group.equals(site.groups.getLast()) && group.voters.size() == 4)
                || group.voters.subList(0, group.voters.size() - 1).stream()
                        .noneMatch(voterId -> voterId != group.leaderId
                                && view.getNode(voterId).acceptsWork());
    }

    private static void requestState(ModelSite site, int nodeId, NodeState state) {
        try {
            switch (state) {
                case DRAINING -> NodeCommands.requireSafeToStop(nodeId, site.surveySite(), site.data);
                case REMOVED -> NodeCommands.requireSpareNodes(nodeId, site.surveySite(), site.data);
                case ACTIVE -> {}
            }
            site.setState(nodeId, state);
        } catch (CommandException _) {
            // The operator's command is refused, and nothing changes.
        }
    }

    /** Returns the groups that have no majority without some zone. */
    private static List<ModelSite.Group> listDependentGroups(ModelSite site, String zones) {
        return site.groups.stream()
                .filter(group -> zones.chars()
                        .anyMatch(zone -> group.voters.stream()
                                        .filter(voterId -> zones.charAt(voterId - 1) != zone)
                                        .count()
                                <= group.voters.size() / 2))
                .toList();
    }
}
