package dev.mulberry.simulator.search;

import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.SiteBehindException;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.RestoredVenue;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.RestoreChecker;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.workload.SimulatedBackup;
import java.util.concurrent.CompletionException;

/** Takes backups at any site in the middle of a seed's faults, and finally restores the last one on new machines. */
final class BackupWorkload {
    private static final int SEEDS_PER_BACKUP = 6;

    private final Simulation simulation;
    private final boolean isEnabled;
    private final boolean copiesUnstableEvents;
    private SimulatedBackup backup = new SimulatedBackup();

    BackupWorkload(Simulation simulation, long seed) {
        this.simulation = simulation;
        isEnabled = seed % SEEDS_PER_BACKUP == 2;
        copiesUnstableEvents = seed / SEEDS_PER_BACKUP % 2 == 1;
    }

    /** A site may refuse, or be behind the last increment. The next attempt then finds the files of this one. */
    void tryBackup(RandomChoices choices) {
        if (!isEnabled) {
            return;
        }
        Recorder recorder = simulation.getCluster().getRecorder();
        try {
            int site = NodeId.parseSiteName(choices.chooseElement(simulation.getLiveSiteNames()));
            if (copiesUnstableEvents) {
                // A later fault can lose these events with their site, so no increment continues them.
                SimulatedBackup newBackup = new SimulatedBackup();
                recorder.recordOccurrence(
                        "backup.unstable_copies", newBackup.takeUnstableBackup(simulation.getCluster(), site));
                backup = newBackup;
            } else {
                recorder.recordOccurrence("backup.increments", backup.takeBackup(simulation.getCluster(), site));
            }
        } catch (CompletionException | SiteBehindException failure) {
            recorder.recordOccurrence("backup.failures", failure);
        }
    }

    void restoreVenue() {
        BackupDirectory directory = backup.openDirectory();
        if (!directory.getManifests().isEmpty()) {
            simulation.getCluster().getRecorder().recordOccurrence("backup.restores");
            new RestoreChecker(directory.getLastManifest()).checkBackup(simulation.getCommittedLogs());
            new RestoredVenue(simulation.getCluster(), backup).verifyVenue();
        }
    }
}
