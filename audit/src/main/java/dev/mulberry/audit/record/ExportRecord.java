package dev.mulberry.audit.record;

import java.util.List;
import java.util.Map;

/**
 * A series of exports, each of which continued the previous one.
 *
 * @param commands the commands that ran after the faults, {@code mulberry audit} among them
 * @param mismatchedFiles the files of which another site wrote a different copy
 */
public record ExportRecord(
        Map<Integer, List<Row>> rowsByShard,
        List<CommandResult> commands,
        List<String> mismatchedFiles,
        List<Boundary> boundaries) {
    /** An export with {@code --through} succeeded, and the series had {@code rowCount} rows after it. */
    public record Boundary(long throughTimestamp, long rowCount) {}

    /** The columns that are compared with the history. A column that is empty is 0. */
    public record Row(
            String eventId,
            long timestamp,
            String type,
            long requestId,
            long postingRequestId,
            long price,
            long quantity) {
        public static Row of(HistoryEvent event) {
            return new Row(
                    event.eventId().toString(),
                    event.timestamp(),
                    event.type(),
                    event.requestId(),
                    event.postingRequestId(),
                    event.price(),
                    event.quantity());
        }
    }
}
