package dev.mulberry.simulator.search;

import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Replaces a site of a quiet venue, and then restarts, moves or retires while few copies of the history exist. Under
 * load, checkpoints and snapshots would hide the states that only a quiet replacement stays in.
 */
record HistoryRound(Simulation simulation, RandomChoices choices) {
    /** Outlasts the delay before a node is given replicas. */
    private static final Duration STABILIZATION_TIME = Duration.ofSeconds(12);

    /** All three sites must be live and verified. */
    void runRound() {
        List<String> siteNames = new ArrayList<>(simulation.getLiveSiteNames());
        Collections.shuffle(siteNames, choices.getRandom());
        String siteName = siteNames.getFirst();
        simulation.getCluster().getRecorder().recordOccurrence("fault.history_round", siteNames);
        Fault missingHistory =
                simulation.getNetwork().dropMessages(Links.around(siteName).and(Message::isHistoryPage));
        retireSite(siteName, siteNames.getLast());
        simulation.replaceSite(siteName);
        simulation.runFor(Duration.ofSeconds(4));
        if (choices.getRandom().nextInt(3) == 0
                && !simulation.getCluster().getSettings().hasRetention()) {
            tryRetiringLastCopy(siteNames);
        } else {
            missingHistory.heal();
            simulation.runFor(STABILIZATION_TIME);
            if (choices.getRandom().nextBoolean()) {
                restartNodes(siteName);
            } else {
                removeNodes(siteName);
            }
        }
        simulation.healAndVerify();
    }

    private void retireSite(String siteName, String operatorSiteName) {
        simulation.declareSiteLost(siteName);
        simulation.getNodes(siteName).forEach(node -> node.replaceDisk(new MemoryFileSystem()));
        simulation.awaitResult(simulation.getOperator(operatorSiteName).retireSite(siteName));
        simulation.getClients().stream()
                .filter(client -> client.getSiteName().equals(siteName))
                .forEach(client -> client.moveToSite(operatorSiteName, MovePolicy.ACCEPT_OLDER_STATE));
        simulation.awaitResult(simulation.getOperator(operatorSiteName).joinSite(siteName));
        simulation.runFor(Duration.ofSeconds(1));
    }

    /**
     * The second replacement can import only from the first, which lacks the history. With retention, the second
     * retirement would be refused too.
     */
    private void tryRetiringLastCopy(List<String> siteNames) {
        String lastName = siteNames.getLast();
        retireSite(siteNames.get(1), lastName);
        simulation
                .getNetwork()
                .dropMessages(Links.around(lastName)
                        .and(message -> Address.getRole(message.destination()) == LoopRole.SHARD));
        simulation.replaceSite(siteNames.get(1));
        simulation.runFor(Duration.ofSeconds(3));
        new RetirementFaults(simulation, choices).tryRetirement(lastName);
    }

    private void restartNodes(String siteName) {
        for (SimulatedNode node : simulation.getNodes(siteName)) {
            node.kill();
            node.start();
            simulation.runFor(choices.chooseDuration(1500));
        }
    }

    /** No successor can get the history, so every removal must wait. */
    private void removeNodes(String siteName) {
        simulation.getNetwork().dropMessages(Message::isHistoryPage);
        for (SimulatedNode node : simulation.getNodes(siteName)) {
            simulation.getOperator(siteName).tryCommand("node.remove", List.of(List.of(node.getName())));
            simulation.runFor(Duration.ofSeconds(3));
            simulation.awaitResult(simulation.getOperator(siteName).runCommand("node.add", node.getName()));
        }
    }
}
