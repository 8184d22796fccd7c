package dev.mulberry.audit.recorder;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.audit.record.Incidents;
import dev.mulberry.audit.record.Incidents.Halt;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.protocol.Instrument;
import java.time.Duration;
import java.util.Optional;

/** An operator who repeatedly halts one instrument at one site and resumes it at another. */
record HaltCycle(SiteCommands commands, Instrument instrument, Incidents incidents) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

    /**
     * Halts only after a resume that every node enforces, so that the two are never concurrent. The instrument may
     * still be halted after {@code duration}.
     */
    void runCycles(Duration duration) throws InterruptedException, JsonProcessingException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        boolean resumed = true;
        while (System.nanoTime() - deadlineNanos < 0) {
            if (resumed && runCommand("halt")) {
                long startWallNanos = Observation.readWallNanos();
                Thread.sleep(STEP_INTERVAL);
                incidents.halts().add(new Halt(instrument.id(), startWallNanos, Observation.readWallNanos()));
            }
            resumed = runCommand("resume");
            Thread.sleep(STEP_INTERVAL);
        }
    }

    /** Returns whether every node enforces {@code command}. */
    private boolean runCommand(String command) throws JsonProcessingException {
        Optional<String> result = commands.runAtRandomSite(
                site -> commands.operatorsBySite().get(site).runOperatorCommand(command, instrument.symbol()));
        return result.isPresent()
                && JSON.readTree(result.get()).required("pending_nodes").isEmpty();
    }
}
