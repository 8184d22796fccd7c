package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.Incidents;
import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator who repeatedly closes the venue, with or without its postings, and reopens it. It gives each id at one or
 * two sites.
 */
record CloseCycle(List<Session> operatorsBySite, String idPrefix, Incidents incidents, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(CloseCycle.class);
    private static final Duration TRADING_DURATION = Duration.ofSeconds(6);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    /** Returns with the venue reopened at each site that closed it. */
    void runCycles(Duration duration) throws InterruptedException {
        long deadlineNanos =
                System.nanoTime() + duration.minus(TRADING_DURATION).toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(TRADING_DURATION);
            String id = idPrefix + incidents.closeIds().size();
            String option = random.nextBoolean() ? "cancel-postings" : "";
            incidents.closeIds().add(id);
            for (int site : random.ints(2, 0, operatorsBySite.size()).distinct().toArray()) {
                closeAndReopenVenue(operatorsBySite.get(site), option, id);
            }
        }
    }

    /** The second site refuses {@code id} if it has the first one's resume, and otherwise may be partitioned. */
    private static void closeAndReopenVenue(Session operator, String option, String id) throws InterruptedException {
        // A command must be awaited, or it could run after a later one. So a site that is down gets only a query.
        if (!hasSucceeded(operator.runOperatorCommand("node.status")
                .orTimeout(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))) {
            return;
        }
        if (hasSucceeded(operator.runOperatorCommand("close", option, id))) {
            LOG.info("Closed the venue with option '{}' and id {}", option, id);
        }
        while (!hasSucceeded(new Administration(operator).resumeTrading(""))) {
            Thread.sleep(STATUS_TIMEOUT);
        }
    }

    private static boolean hasSucceeded(CompletableFuture<String> result) {
        try {
            result.join();
            return true;
        } catch (CompletionException e) {
            LOG.info("A command of the close cycle failed: {}", e.getMessage());
            return false;
        }
    }
}
