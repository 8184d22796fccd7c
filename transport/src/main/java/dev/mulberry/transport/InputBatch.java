package dev.mulberry.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * The streams that one call of epoll has found ready. All are read, then decrypted, and then delivered, because the
 * code of the kernel, the cipher and a receiver would evict each other from the processor's caches. See
 * journal/measurements/socket-batches.md.
 */
final class InputBatch {
    /** More would delay the first stream's input. */
    static final int MAX_STREAM_COUNT = 16;

    private final List<NativeTlsStream> streams = new ArrayList<>();

    void addStream(NativeTlsStream stream) {
        if (streams.isEmpty()) {
            stream.announceInput();
        }
        streams.add(stream);
        if (streams.size() == MAX_STREAM_COUNT) {
            processStreams();
        }
    }

    void processStreams() {
        try {
            int startIndex = 0;
            while (startIndex < streams.size()) {
                startIndex = processUntilBufferFull(startIndex);
            }
            for (int index = 0; index < streams.size(); index++) {
                NativeTlsStream stream = streams.get(index);
                for (int readCount = 1; stream.needsFurtherRead(readCount); readCount++) {
                    stream.readRecords(0);
                    stream.decryptRecords();
                    stream.deliverInput();
                }
            }
        } finally {
            streams.clear();
        }
    }

    /** Returns the index of the first stream that was not read. */
    private int processUntilBufferFull(int startIndex) {
        int endIndex = startIndex;
        for (int offset = 0; endIndex < streams.size() && offset <= RecordBuffers.MAX_READ_OFFSET; endIndex++) {
            offset = streams.get(endIndex).readRecords(offset);
        }
        for (int index = startIndex; index < endIndex; index++) {
            streams.get(index).decryptRecords();
        }
        for (int index = startIndex; index < endIndex; index++) {
            streams.get(index).deliverInput();
        }
        return endIndex;
    }
}
