package dev.mulberry.simulator.search;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.session.Queries;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Retire commands that must fail, and commands that contradict each other, while trading and other faults go on. */
final class RetirementFaults {
    /**
     * A client resends a command for 30 s, a node repeats the last copy for 20 s, and that copy runs for up to 16 s.
     */
    private static final Duration COMMAND_LIFETIME = Duration.ofSeconds(66);

    private final Simulation simulation;
    private final RandomChoices choices;
    private final Scheduler scheduler;
    private final List<String> siteNames;

    /** All three sites must be live. */
    RetirementFaults(Simulation simulation, RandomChoices choices) {
        this.simulation = simulation;
        this.choices = choices;
        scheduler = simulation.getCluster().getScheduler();
        siteNames = new ArrayList<>(simulation.getLiveSiteNames());
        Collections.shuffle(siteNames, choices.getRandom());
    }

    /** Cuts one site off, so that no two sites can agree to retire either of the others, and orders just that. */
    void sendFailingCommands() {
        String isolatedName = siteNames.getFirst();
        simulation.getCluster().getRecorder().recordOccurrence("fault.retirement_without_third_site", isolatedName);
        Fault cut = simulation.getNetwork().dropMessages(Links.around(isolatedName));
        runCommands(siteNames.subList(1, siteNames.size()));
        cut.heal();
        simulation.runFor(choices.chooseDuration(3000));
        require(
                listRetiredSites().isEmpty(),
                "sites %s were retired without site %s",
                listRetiredSites(),
                isolatedName);
    }

    /** Orders the retirement of two or three sites at once, and declares lost the one that is retired, if any. */
    void sendOppositeCommands() {
        simulation.getCluster().getRecorder().recordOccurrence("fault.opposite_retirements", siteNames);
        if (choices.getRandom().nextBoolean()) {
            Fault cut = simulation.getNetwork().dropMessages(Links.between(siteNames.get(0), siteNames.get(1)));
            scheduler.schedule(choices.chooseDuration(8000), cut::heal);
        }
        runCommands(siteNames.subList(0, choices.getRandom().nextInt(2, siteNames.size() + 1)));
        recordRetirement();
    }

    /** Orders the retirement of one site once, and declares it lost if that succeeds. */
    void tryRetirement(String targetName) {
        runCommands(List.of(targetName));
        recordRetirement();
    }

    private void recordRetirement() {
        if (!listRetiredSites().isEmpty()) {
            String retiredName = listRetiredSites().getFirst();
            simulation.getCluster().getRecorder().recordOccurrence("fault.opposite_retirement_decided", retiredName);
            simulation.declareSiteLost(retiredName);
            simulation.runFor(Duration.ofSeconds(3));
            require(
                    List.of(retiredName).containsAll(listRetiredSites()),
                    "sites %s were retired after site %s",
                    listRetiredSites(),
                    retiredName);
        }
    }

    /** Runs until a site is retired, or no copy of any command can succeed any more. */
    private void runCommands(List<String> targetNames) {
        List<CompletableFuture<String>> results =
                targetNames.stream().map(this::sendCommand).toList();
        scheduler.runUntil(
                () -> results.stream().allMatch(RetirementFaults::isRefused)
                        || !listRetiredSites().isEmpty(),
                COMMAND_LIFETIME);
    }

    /** Sends the command once, to either of the other sites. */
    private CompletableFuture<String> sendCommand(String targetName) {
        String operatorSiteName = choices.chooseElement(
                siteNames.stream().filter(name -> !name.equals(targetName)).toList());
        return simulation
                .getOperator(operatorSiteName)
                .sendQuery(Queries.runOperatorCommand("site.retire", List.of(List.of(targetName))));
    }

    private static boolean isRefused(CompletableFuture<String> result) {
        return result.isCompletedExceptionally()
                && result.exceptionNow().toString().contains("Nothing changed");
    }

    private List<String> listRetiredSites() {
        return siteNames.stream()
                .filter(name -> simulation.getCluster().getNodes().stream()
                        .filter(SimulatedNode::isRunning)
                        .map(node -> node.getNode().getContext().getReferenceData())
                        .anyMatch(data ->
                                data.getSiteState(NodeId.parseSiteName(name)).retired()))
                .toList();
    }
}
