package dev.mulberry.storage.history;

/**
 * The sizes and the encoding of one origin log.
 *
 * @param blockBytes the size in memory at which a block is sealed; an event takes 40 bytes besides its own
 * @param tailBlockCount how many blocks stay in memory for synchronous reads
 * @param segmentBytes the file size at which a new segment starts; retention removes whole segments
 * @param verifiedBytes how much of the log's end, in whole segments, is verified at start. Reads verify the rest
 * @param packer writes the bodies of new blocks, and reads those of format 2
 * @param compress whether new bodies are also compressed
 */
public record HistorySettings(
        int blockBytes,
        int tailBlockCount,
        int segmentBytes,
        long verifiedBytes,
        EventPacker packer,
        boolean compress) {
    public static final HistorySettings DEFAULT = new HistorySettings(128 << 10, 8, 8 << 20, 1 << 20);

    /** Selects block format 1, which suits events of any encoding. */
    public HistorySettings(int blockBytes, int tailBlockCount, int segmentBytes, long verifiedBytes) {
        this(blockBytes, tailBlockCount, segmentBytes, verifiedBytes, PlanePacker.INSTANCE, true);
    }

    /** Returns the number of events in the smallest range of the request index. They fill about one segment. */
    public int getIndexedEventCount() {
        return segmentBytes / 32;
    }

    public HistorySettings withEncoding(EventPacker newPacker, boolean newCompress) {
        return new HistorySettings(blockBytes, tailBlockCount, segmentBytes, verifiedBytes, newPacker, newCompress);
    }

    public HistorySettings withTail(int newBlockBytes, int newTailBlockCount) {
        return new HistorySettings(newBlockBytes, newTailBlockCount, segmentBytes, verifiedBytes, packer, compress);
    }

    /** Returns these settings with blocks and segments {@code divisor} times smaller. */
    public HistorySettings scaleDown(int divisor) {
        return new HistorySettings(
                Math.ceilDiv(blockBytes, divisor),
                tailBlockCount,
                Math.ceilDiv(segmentBytes, divisor),
                verifiedBytes,
                packer,
                compress);
    }
}
