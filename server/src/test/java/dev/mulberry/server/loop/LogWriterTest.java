package dev.mulberry.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Counters;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class LogWriterTest {
    private static final long LOG_BYTES = 1 << 20;

    private final List<Integer> processCpus = CpuAffinity.getCurrentCpus();
    private final BlockingQueue<List<Integer>> cpusOfCommits = new LinkedBlockingQueue<>();

    @Test
    void commitsOnItsAssignedCpus() throws Exception {
        List<Integer> assignedCpus = List.of(processCpus.getLast());

        assertThat(getWriterCpusAfterAssigning(assignedCpus)).isEqualTo(assignedCpus);
    }

    @Test
    void keepsItsCpusIfTheAssignmentIsEmptyOrUnavailable() throws Exception {
        assertThat(getWriterCpusAfterAssigning(List.of())).isEqualTo(processCpus);
        assertThat(getWriterCpusAfterAssigning(List.of(CpuAffinity.MAX_CPU_COUNT - 1)))
                .isEqualTo(processCpus);
    }

    private List<Integer> getWriterCpusAfterAssigning(List<Integer> cpus) throws Exception {
        try (WriteAheadLog log = WriteAheadLog.open(new MemoryFileSystem(), LOG_BYTES, (_, _, _, _) -> {})) {
            WalAppender appender = log.createAppender(() -> cpusOfCommits.add(CpuAffinity.getCurrentCpus()));
            LogWriter writer = new LogWriter(log, new Counters(), Assertions::fail);
            writer.startThread();
            try {
                writer.assignCpus(cpus);
                // The first batch may belong to an iteration that began before the assignment.
                commitRecord(appender);
                return commitRecord(appender);
            } finally {
                writer.stopThread();
            }
        }
    }

    /** Returns the CPUs of the thread that synced the record. */
    private List<Integer> commitRecord(WalAppender appender) throws InterruptedException {
        appender.append(0, new UnsafeBuffer(new byte[Long.BYTES]), 0, Long.BYTES);
        appender.flush();
        return cpusOfCommits.take();
    }
}
