package dev.mulberry.cli.testbed;

import ch.qos.logback.classic.Level;
import dev.mulberry.server.log.ProcessLog;
import dev.mulberry.simulator.search.SeedRun;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a range of simulator seeds, each on one thread. */
@Command(name = "simulate", description = "Search for violations with the deterministic fault simulator.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL_SEEDS = 1000;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @Option(names = "--count", paramLabel = "N", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds to run at once (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Print every fault, request, event and report of one seed.")
    private boolean printTrace;

    @Option(names = "--coverage", description = "Print how often each fault and recovery path was reached.")
    private boolean printCoverage;

    @Option(names = "--fail-fast", description = "Start no more seeds after a failure.")
    private boolean failFast;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    private final SortedMap<String, Long> coverage = new TreeMap<>();
    private final AtomicLong startedCount = new AtomicLong();
    private long finishedCount;
    private long failureCount;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (seedCount < 1 || threadCount < 1 || (printTrace && seedCount > 1)) {
            throw new ParameterException(
                    spec.commandLine(), "--count and --threads must be positive, and --trace needs --count 1");
        }
        // Simulated nodes log every injected fault.
        ProcessLog.setLevel("dev.mulberry", printTrace ? Level.INFO : Level.OFF);
        long startNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<?> worker :
                    threads.invokeAll(Collections.nCopies(threadCount, Executors.callable(this::runSeeds)))) {
                worker.get();
            }
        }
        if (printCoverage) {
            coverage.forEach((name, count) -> getOutput().printf("%,15d  %s%n", count, name));
        }
        getOutput()
                .printf(
                        "%,d seeds, %,d failed, %.1f s%n",
                        finishedCount, failureCount, (System.nanoTime() - startNanos) / 1e9);
        return failureCount == 0 ? 0 : 1;
    }

    private void runSeeds() {
        for (long index = startedCount.getAndIncrement(); index < seedCount; index = startedCount.getAndIncrement()) {
            reportRun(SeedRun.runSeed(firstSeed + index, printTrace ? getOutput()::println : null));
        }
    }

    private synchronized void reportRun(SeedRun run) {
        run.coverage().forEach((name, count) -> coverage.merge(name, count, Long::sum));
        Throwable failure = run.failure();
        if (failure != null) {
            failureCount++;
            if (failFast) {
                startedCount.set(seedCount);
            }
            getOutput()
                    .printf(
                            "seed %d failed: %s%n  replay: %s%n",
                            run.seed(), failure.getMessage(), run.getReplayCommand());
            if (seedCount == 1) {
                failure.printStackTrace(getOutput());
            }
        }
        if (++finishedCount % PROGRESS_INTERVAL_SEEDS == 0 && finishedCount < seedCount) {
            getOutput().printf("%,d of %,d seeds, %,d failed%n", finishedCount, seedCount, failureCount);
        }
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}
