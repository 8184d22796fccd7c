package dev.mulberry.audit.recorder;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.protocol.Protocol;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each command of one thread at a random site that answers. */
record SiteCommands(List<Session> operatorsBySite, RandomGenerator random) {
    private static final Logger LOG = LoggerFactory.getLogger(SiteCommands.class);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** A change at the site of its argument, which completes with the names of the pending sites. */
    interface Change extends IntFunction<CompletableFuture<List<String>>> {}

    static Change createOperatorChange(
            List<Session> operatorsBySite, Function<Administration, CompletableFuture<String>> command) {
        return site ->
                command.apply(new Administration(operatorsBySite.get(site))).thenApply(SiteCommands::parsePendingSites);
    }

    /** Returns the sites that enforce {@code change}, or empty if its outcome is unknown. */
    Optional<Set<Integer>> runChange(Change change) {
        return runAtRandomSite(change)
                .map(pendingSites -> IntStream.range(0, operatorsBySite.size())
                        .filter(site -> !pendingSites.contains(Protocol.formatSite(site)))
                        .boxed()
                        .collect(Collectors.toSet()));
    }

    void repeatUntilAnswered(Change change) throws InterruptedException {
        while (runChange(change).isEmpty()) {
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    /**
     * Returns empty if {@code command} fails. A command must be awaited, or it could run after a later one, so a site
     * that is down gets only a query.
     */
    <T> Optional<T> runAtRandomSite(IntFunction<CompletableFuture<T>> command) {
        int site = random.nextInt(operatorsBySite.size());
        try {
            operatorsBySite
                    .get(site)
                    .runOperatorCommand("node.status")
                    .orTimeout(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            return Optional.of(command.apply(site).join());
        } catch (CompletionException e) {
            LOG.info("A command failed at site {}: {}", Protocol.formatSite(site), e.getMessage());
            return Optional.empty();
        }
    }

    private static List<String> parsePendingSites(String result) {
        try {
            return JSON.readerForListOf(String.class)
                    .readValue(JSON.readTree(result).required("pending_sites").toString());
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException("the result of a command is invalid: " + result, e);
        }
    }
}
