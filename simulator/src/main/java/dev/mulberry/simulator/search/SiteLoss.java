package dev.mulberry.simulator.search;

import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.workload.Operator;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.concurrent.CompletableFuture;

/**
 * The loss of one site while trading and other faults go on: it is destroyed or only cut off, the operator retires it,
 * its clients move, and it may be replaced.
 */
record SiteLoss(Simulation simulation, RandomChoices choices, DiskFaults diskFaults) {
    void loseSite() {
        String siteName = choices.chooseSiteName();
        Recorder recorder = simulation.getCluster().getRecorder();
        // With one link cut first, the two survivors hold different lengths of the lost site's logs.
        Fault linkCut = simulation.getNetwork().dropMessages(Links.between(siteName, choices.chooseSiteName()));
        simulation.runFor(choices.chooseDuration(500));
        Fault siteCut = simulation.getNetwork().dropMessages(Links.around(siteName));
        linkCut.heal();
        simulation.declareSiteLost(siteName);
        boolean isDestroyed = choices.getRandom().nextBoolean();
        recorder.recordOccurrence(isDestroyed ? "fault.site_destroyed" : "fault.site_retired_while_running", siteName);
        if (isDestroyed) {
            diskFaults.discardBackups();
            simulation.getNodes(siteName).forEach(node -> node.replaceDisk(new MemoryFileSystem()));
        }
        simulation.runFor(choices.chooseDuration(3000));
        CompletableFuture<String> retirement =
                simulation.getOperator(choices.chooseSiteName()).retireSite(siteName);
        simulation.runFor(choices.chooseDuration(2000));
        siteCut.heal();
        simulation.runFor(choices.chooseDuration(1000));
        simulation.getClients().stream()
                .filter(client -> client.getSiteName().equals(siteName))
                .forEach(client -> client.moveToSite(choices.chooseSiteName(), MovePolicy.ACCEPT_OLDER_STATE));
        if (retirement.isDone() && choices.getRandom().nextBoolean()) {
            replaceSite(siteName);
        }
    }

    private void replaceSite(String siteName) {
        simulation.getCluster().getRecorder().recordOccurrence("fault.site_replaced", siteName);
        Operator operator = simulation.getOperator(choices.chooseSiteName());
        diskFaults.discardBackups();
        simulation.replaceSite(siteName);
        var _ = operator.joinSite(siteName);
    }
}
