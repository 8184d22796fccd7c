package dev.mulberry.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.FileSystem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;

/** One run of a log whose records carry consecutive serial numbers, continuing after the last one replayed. */
final class LogFixture {
    static final int SEGMENT_BYTES = 4096;
    static final int SEGMENT_COUNT = 16;

    final List<Long> replayedSerials = new ArrayList<>();
    final WriteAheadLog log;
    final WalAppender appender;
    long nextSerial;

    LogFixture(FileSystem disk) throws IOException {
        this(disk, SEGMENT_BYTES);
    }

    LogFixture(FileSystem disk, long segmentBytes) throws IOException {
        log = WriteAheadLog.open(disk, SEGMENT_COUNT * segmentBytes, (_, buffer, offset, length) -> {
            long serial = buffer.getLong(offset);
            assertThat(buffer.getLong(offset + length - Long.BYTES)).isEqualTo(~serial);
            replayedSerials.add(serial);
        });
        appender = log.createAppender(() -> {});
        nextSerial = replayedSerials.isEmpty() ? 0 : replayedSerials.getLast() + 1;
    }

    static List<Long> listSerials(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }

    long appendRecord(int group, int length) {
        UnsafeBuffer record = new UnsafeBuffer(new byte[length]);
        record.setMemory(0, length, (byte) 0x5A);
        record.putLong(0, nextSerial);
        record.putLong(length - Long.BYTES, ~nextSerial);
        nextSerial++;
        return appender.append(group, record, 0, length);
    }

    /** Commits {@code count} batches of one block each. */
    void commitRecords(int group, int count) throws IOException {
        for (int i = 0; i < count; i++) {
            appendRecord(group, 100);
            runWriter();
        }
    }

    void runWriter() throws IOException {
        while (log.writeBatch()) {
            log.syncBatch();
        }
    }
}
