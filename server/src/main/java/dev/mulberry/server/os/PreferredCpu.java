package dev.mulberry.server.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Keeps a loop on its own CPU, but lets Linux move it to a fallback CPU while another thread occupies that one.
 *
 * <p>A kernel without preemption runs some of its threads for up to 100 ms, and a strictly pinned loop waits that long.
 * Linux wakes a thread on its previous CPU if that is idle, so a loop with a wider mask normally stays where it is,
 * also after a move. A second thread therefore moves it back at intervals. See journal/decisions/preferred-cpu.md.
 */
public final class PreferredCpu {
    private static final Duration RETURN_INTERVAL = Duration.ofMillis(50);

    private final Thread thread = Thread.currentThread();
    private final int threadId;
    private final CpuMask preferredCpus;
    private final List<Integer> fallbackCpus;
    private final CpuMask allowedCpus;

    private PreferredCpu(int cpu, List<Integer> fallbackCpus) {
        try {
            threadId = Posix.getCurrentThreadId();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the id of thread " + thread.getName(), e);
        }
        this.fallbackCpus = fallbackCpus;
        preferredCpus = new CpuMask(List.of(cpu));
        allowedCpus =
                new CpuMask(Stream.concat(Stream.of(cpu), fallbackCpus.stream()).toList());
    }

    /**
     * Applies until the current thread ends. Returns false, and changes nothing, if the process may not use
     * {@code cpu}.
     */
    public static boolean assignToCurrentThread(int cpu, List<Integer> fallbackCpus) {
        if (!CpuAffinity.restrictCurrentThread(List.of(cpu))) {
            return false;
        }
        if (!fallbackCpus.isEmpty()) {
            Thread.ofPlatform()
                    .name("preferred-cpu-" + cpu)
                    .daemon()
                    .start(new PreferredCpu(cpu, fallbackCpus)::returnThreadPeriodically);
        }
        return true;
    }

    /** The loop cannot do this itself: if its CPU is still occupied, it would wait there with the narrow mask. */
    private void returnThreadPeriodically() {
        CpuAffinity.restrictCurrentThread(fallbackCpus);
        while (thread.isAlive()) {
            preferredCpus.restrictThread(threadId);
            allowedCpus.restrictThread(threadId);
            LockSupport.parkNanos(RETURN_INTERVAL.toNanos());
        }
    }
}
