package dev.mulberry.storage.history;

/**
 * The sizes of one origin log.
 *
 * @param blockBytes the size in memory at which a block is sealed; an event takes 40 bytes besides its own
 * @param tailBlockCount how many blocks stay in memory for synchronous reads
 * @param segmentBytes the file size at which a new segment starts; retention removes whole segments
 * @param verifiedBytes how much of the log's end, in whole segments, is verified at start. Reads verify the rest
 */
public record HistorySettings(int blockBytes, int tailBlockCount, int segmentBytes, long verifiedBytes) {
    public static final HistorySettings DEFAULT = new HistorySettings(128 << 10, 8, 8 << 20, 1 << 20);

    /** Returns these settings with blocks and segments {@code divisor} times smaller. */
    public HistorySettings scaleDown(int divisor) {
        return new HistorySettings(
                Math.ceilDiv(blockBytes, divisor), tailBlockCount, Math.ceilDiv(segmentBytes, divisor), verifiedBytes);
    }
}
