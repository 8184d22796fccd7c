package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.Restriction;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.recorder.SiteCommands.Change;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/** Repeatedly stops the fills between two firms at one site, and allows them again at another. */
record RestrictionCycle(
        SiteCommands commands, Controls controls, Restriction.Cause cause, String dealerFirm, String clientFirm) {
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(2);

    /** Returns after a site has answered the last {@code release}. */
    void runCycles(Change restriction, Change release, Duration duration) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(STEP_INTERVAL);
            runCycle(restriction, release);
        }
    }

    void runCycle(Change restriction, Change release) throws InterruptedException {
        Optional<Set<Integer>> sites = commands.runChange(restriction);
        if (sites.isPresent()) {
            long startWallNanos = Observation.readWallNanos();
            Thread.sleep(STEP_INTERVAL);
            controls.restrictions()
                    .add(new Restriction(
                            cause, dealerFirm, clientFirm, sites.get(), startWallNanos, Observation.readWallNanos()));
        }
        commands.repeatUntilAnswered(release);
    }
}
