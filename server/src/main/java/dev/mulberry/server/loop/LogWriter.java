package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.Counters;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.server.os.Posix;
import dev.mulberry.server.trace.EventKind;
import dev.mulberry.server.trace.EventRing;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that writes and syncs a node's write-ahead log. A failed write or sync is never retried, because the
 * kernel may have dropped the data and would report a second sync as successful.
 *
 * <p>After {@link #useIoUring}, the thread writes only the batches that the {@link RingLogWriter} delegates to it.
 */
public final class LogWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);

    private final WriteAheadLog log;
    private final FailureHandler failureHandler;
    private final Thread thread;
    private final LongAdder writtenBytes;
    private final SingleWriterRecorder commitMicros = new SingleWriterRecorder(2);
    private final EventRing slowCommits = new EventRing(EventKind.LOG_WRITE);
    private @Nullable RingLogWriter ringWriter;
    private volatile boolean running = true;

    /** When the thread was first woken since it last looked for a batch, or 0. */
    private volatile long wakeNanos;

    private volatile List<Integer> requestedCpus = List.of();

    public LogWriter(WriteAheadLog log, Counters counters, FailureHandler failureHandler) {
        this.log = log;
        this.failureHandler = failureHandler;
        writtenBytes = counters.getCounter("log_bytes_written");
        thread = new Thread(this::writeBatches, "log-writer");
    }

    /**
     * Makes {@code loop} write the log through an io_uring. Call before either thread starts.
     *
     * @param pathResolver maps a path of the log's file system to the file that the ring writes
     * @return false if the system refuses, in which case the thread writes every batch
     */
    public boolean useIoUring(LoopThread loop, Function<String, Path> pathResolver) {
        try {
            ringWriter = new RingLogWriter(log, this, loop, pathResolver);
        } catch (IOException e) {
            LOGGER.info("a thread writes the log, because io_uring is unavailable: {}", e.getMessage());
            return false;
        }
        loop.attachRingWriter(ringWriter);
        log.setWriterWakeup(loop::requestFlush);
        return true;
    }

    public void startThread() {
        if (ringWriter == null) {
            log.setWriterWakeup(this::wakeThread);
        }
        thread.start();
    }

    /**
     * Moves the thread and new io_uring workers to {@code cpus}. If that is empty, the workers get the caller's CPUs.
     * Call once.
     */
    public void assignCpus(List<Integer> cpus) {
        requestedCpus = cpus;
        wakeThread();
        if (ringWriter != null) {
            ringWriter.assignWorkerCpus(cpus.isEmpty() ? CpuAffinity.getCurrentCpus() : cpus);
        }
    }

    public void stopThread() throws InterruptedException {
        running = false;
        wakeThread();
        thread.join();
    }

    /** Waits for the io_uring's last write. Call once, after this thread and the loops have stopped. */
    public void closeRing() throws IOException {
        if (ringWriter != null) {
            ringWriter.close();
        }
    }

    /** Returns the time to write and sync each batch since the previous call. Thread-safe. */
    public Histogram takeCommitMicros() {
        return commitMicros.getIntervalHistogram();
    }

    public EventRing getSlowCommits() {
        return slowCommits;
    }

    void wakeThread() {
        if (wakeNanos == 0) {
            wakeNanos = System.nanoTime();
        }
        LockSupport.unpark(thread);
    }

    /** Call on the thread that committed the log's latest batch. */
    void recordCommit(long durationNanos) {
        writtenBytes.add(log.getBatchBytes());
        commitMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(durationNanos));
        if (slowCommits.isSlow(durationNanos)) {
            slowCommits.appendEvent(System.nanoTime() - durationNanos, durationNanos, log.getBatchBytes());
        }
    }

    private boolean commitBatch() throws IOException {
        if (ringWriter != null) {
            return ringWriter.commitDelegatedBatch();
        }
        long startNanos = System.nanoTime();
        long dueNanos = wakeNanos;
        wakeNanos = 0;
        if (dueNanos != 0 && slowCommits.isSlow(startNanos - dueNanos)) {
            slowCommits.appendEvent(dueNanos, startNanos - dueNanos, 0);
        }
        if (!log.writeBatch()) {
            return false;
        }
        log.syncBatch();
        recordCommit(System.nanoTime() - startNanos);
        return true;
    }

    private void moveToRequestedCpus() {
        if (!CpuAffinity.restrictCurrentThread(requestedCpus)) {
            LOGGER.warn("log_writer_cpus {} are not available to this process", requestedCpus);
        }
        requestedCpus = List.of();
    }

    private void writeBatches() {
        try {
            Posix.requestShortTimeSlice();
            while (running) {
                if (!requestedCpus.isEmpty()) {
                    moveToRequestedCpus();
                }
                if (!commitBatch()) {
                    LockSupport.park();
                }
            }
        } catch (Throwable failure) {
            failureHandler.onFailure(failure);
        }
    }
}
