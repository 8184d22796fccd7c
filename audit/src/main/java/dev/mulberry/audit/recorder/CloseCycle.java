package dev.mulberry.audit.recorder;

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

/** An operator who repeatedly closes the venue at one site, with or without its postings, and reopens it there. */
record CloseCycle(List<Session> operatorsBySite, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(CloseCycle.class);
    private static final Duration TRADING_DURATION = Duration.ofSeconds(6);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    /** Returns with the venue reopened at each site that closed it. */
    void runCycles(Duration duration) throws InterruptedException {
        long deadlineNanos =
                System.nanoTime() + duration.minus(TRADING_DURATION).toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(TRADING_DURATION);
            Session operator = operatorsBySite.get(random.nextInt(operatorsBySite.size()));
            // A command must be awaited, or it could run after a later one. So a site that is down gets only a query.
            if (!hasSucceeded(operator.runOperatorCommand("node.status")
                    .orTimeout(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))) {
                continue;
            }
            Administration administration = new Administration(operator);
            boolean cancelPostings = random.nextBoolean();
            if (hasSucceeded(administration.closeVenue(cancelPostings))) {
                LOG.info("Closed the venue with cancelPostings={}", cancelPostings);
            }
            while (!hasSucceeded(administration.resumeTrading(""))) {
                Thread.sleep(STATUS_TIMEOUT);
            }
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
