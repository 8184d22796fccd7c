package dev.mulberry.node.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.mulberry.node.access.AccessRecord.Kind;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.storage.BackgroundExecutor;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One search of a node's access log. Each background task reads one file, so that other reads can run in between. */
public final class AccessSearch {
    /**
     * Which records to find.
     *
     * @param account empty for all
     * @param requestId 0 for all refusals and logons
     */
    public record Selection(String account, long requestId, long minTimestamp) {}

    /**
     * The newest selected records that fit one message, oldest first.
     *
     * @param failure why a file could not be read, if so
     */
    @SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
    public record Result(
            byte[] lines,
            boolean truncated,
            long droppedCount,
            @Nullable IOException failure) {}

    /** The text has one char for each byte. */
    private record Line(long timestamp, long ordinal, String text) {}

    private record LogFile(AccessFiles files, String path) {}

    private static final Comparator<Line> TIME_ORDER =
            Comparator.comparingLong(Line::timestamp).thenComparingLong(Line::ordinal);

    private final ArrayDeque<LogFile> unreadFiles = new ArrayDeque<>();
    private final PriorityQueue<Line> lines = new PriorityQueue<>(TIME_ORDER);
    private final AccessLog log;
    private final Selection selection;
    private final BackgroundExecutor executor;
    private final Consumer<Result> resultHandler;
    private long selectedCount;
    private int byteCount;
    private long droppedCount;
    private @Nullable IOException failure;

    public AccessSearch(
            AccessLog log, Selection selection, BackgroundExecutor executor, Consumer<Result> resultHandler) {
        this.log = log;
        this.selection = selection;
        this.executor = executor;
        this.resultHandler = resultHandler;
    }

    public void start(long timestamp) {
        runStep(() -> {
            log.writeRecords(timestamp);
            for (Kind kind : selection.requestId() == 0 ? List.of(Kind.values()) : List.of(Kind.REFUSAL)) {
                droppedCount += log.getQueue(kind).getUnnotedDroppedCount();
                log.getFiles(kind).listPaths().forEach(path -> unreadFiles.add(new LogFile(log.getFiles(kind), path)));
            }
        });
    }

    private void runStep(BackgroundExecutor.Action step) {
        executor.submitRead(
                () -> {
                    try {
                        step.run();
                    } catch (IOException e) {
                        failure = e;
                    }
                    return failure != null || unreadFiles.isEmpty();
                },
                isDone -> {
                    if (isDone) {
                        resultHandler.accept(createResult());
                    } else {
                        runStep(() -> searchFile(unreadFiles.remove()));
                    }
                });
    }

    /**
     * Parses only the lines that contain a selected value, because parsing takes fifty times as long as finding a
     * string.
     */
    private void searchFile(LogFile file) throws IOException {
        String content;
        try {
            content = new String(file.files().readFile(file.path()), ISO_8859_1);
        } catch (IOException e) {
            if (file.files().listPaths().contains(file.path())) {
                throw e;
            }
            return;
        }
        String pattern = selection.requestId() != 0
                ? "\"request_id\":" + selection.requestId() + ","
                : "\"account\":" + new String(AccessLog.JSON.writeValueAsBytes(selection.account()), ISO_8859_1);
        visitLines(content, selection.requestId() == 0 && selection.account().isEmpty() ? "{" : pattern, false);
        visitLines(content, "\"type\":\"" + AccessRecord.DROPPED_TYPE + "\"", true);
    }

    private void visitLines(String content, String pattern, boolean countsDropped) throws IOException {
        for (int match = content.indexOf(pattern); match >= 0; ) {
            int end = content.indexOf('\n', match) + 1;
            if (end == 0) {
                return;
            }
            visitLine(content.substring(content.lastIndexOf('\n', match) + 1, end), countsDropped);
            match = content.indexOf(pattern, end);
        }
    }

    private void visitLine(String text, boolean countsDropped) throws IOException {
        JsonNode record;
        try {
            record = AccessLog.JSON.readTree(text.getBytes(ISO_8859_1));
        } catch (JacksonException | CharConversionException _) {
            // A crash left a partial line, or a power loss zeros.
            return;
        }
        long timestamp = record.path("timestamp").asLong();
        boolean isDropped = record.path("type").asText().equals(AccessRecord.DROPPED_TYPE);
        if (timestamp < Math.max(1, selection.minTimestamp()) || isDropped != countsDropped) {
            return;
        }
        if (isDropped) {
            droppedCount += record.path("count").asLong();
        } else if (selection.account().isEmpty()
                || selection.account().equals(record.path("account").asText())) {
            lines.add(new Line(timestamp, selectedCount++, text));
            byteCount += text.length();
            while (byteCount > Protocol.MAX_CHUNK_BYTES) {
                byteCount -= lines.remove().text().length();
            }
        }
    }

    private Result createResult() {
        String text = lines.stream().sorted(TIME_ORDER).map(Line::text).collect(Collectors.joining());
        return new Result(text.getBytes(ISO_8859_1), lines.size() < selectedCount, droppedCount, failure);
    }
}
