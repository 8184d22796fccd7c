package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.Counters;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.server.os.Posix;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that writes and syncs a node's write-ahead log. A failed write or sync is never retried, because the
 * kernel may have dropped the data and would report a second sync as successful.
 */
public final class LogWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);

    private final WriteAheadLog log;
    private final FailureHandler failureHandler;
    private final Thread thread;
    private final LongAdder writtenBytes;
    private final SingleWriterRecorder commitMicros = new SingleWriterRecorder(2);
    private volatile boolean running = true;
    private volatile List<Integer> requestedCpus = List.of();

    public LogWriter(WriteAheadLog log, Counters counters, FailureHandler failureHandler) {
        this.log = log;
        this.failureHandler = failureHandler;
        writtenBytes = counters.getCounter("log_bytes_written");
        thread = new Thread(this::writeBatches, "log-writer");
    }

    public void startThread() {
        log.setWriterWakeup(() -> LockSupport.unpark(thread));
        thread.start();
    }

    /** Moves the thread to {@code cpus}, unless that is empty. Call once. */
    public void assignCpus(List<Integer> cpus) {
        requestedCpus = cpus;
        LockSupport.unpark(thread);
    }

    public void stopThread() throws InterruptedException {
        running = false;
        LockSupport.unpark(thread);
        thread.join();
    }

    /** Returns the time to write and sync each batch since the previous call. Thread-safe. */
    public Histogram takeCommitMicros() {
        return commitMicros.getIntervalHistogram();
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
                long startNanos = System.nanoTime();
                if (log.writeBatch()) {
                    log.syncBatch();
                    writtenBytes.add(log.getBatchBytes());
                    commitMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
                } else {
                    LockSupport.park();
                }
            }
        } catch (Throwable failure) {
            failureHandler.onFailure(failure);
        }
    }
}
