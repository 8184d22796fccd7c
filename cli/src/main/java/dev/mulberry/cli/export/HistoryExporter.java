package dev.mulberry.cli.export;

import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Writes an export: the ranges, then each shard's events in history order. Several shards are read at once into
 * temporary files, which are joined in shard order. The output file appears only when it is complete and synced.
 */
public final class HistoryExporter {
    private static final int MAX_THREAD_COUNT = 8;

    /**
     * Pages are formatted in parallel even within a shard, or the hot one would take the longest by far. A thread per
     * core doubles the CPU time on a large host.
     */
    private static final int FORMATTER_THREAD_COUNT = 4;

    private final Function<HistoryQuery, CompletableFuture<HistoryPage>> history;
    private final RowFormatter formatter;
    private final LongAdder eventCount = new LongAdder();

    public HistoryExporter(Function<HistoryQuery, CompletableFuture<HistoryPage>> history, RowFormatter formatter) {
        this.history = history;
        this.formatter = formatter;
    }

    /**
     * Returns the number of events written. It never replaces a file, which may be the only copy of archived events.
     */
    public long exportHistory(List<ShardRange> ranges, Path outputFile) throws IOException, InterruptedException {
        ExportFormat format = ExportFormat.ofFile(outputFile);
        NewFiles.writeFile(outputFile, file -> writeParts(ranges, format, file));
        return eventCount.sumThenReset();
    }

    private void writeParts(List<ShardRange> ranges, ExportFormat format, Path file)
            throws IOException, InterruptedException {
        Path workDirectory = Objects.requireNonNull(file.getParent());
        try (ExecutorService formatters = Executors.newFixedThreadPool(FORMATTER_THREAD_COUNT);
                ExecutorService executor = Executors.newFixedThreadPool(
                        Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()))) {
            List<Future<Path>> parts = ranges.stream()
                    .map(range -> executor.submit(() -> writeShard(range, format, workDirectory, formatters)))
                    .toList();
            try {
                joinParts(ranges, parts, format, file);
            } finally {
                executor.shutdownNow();
            }
        } catch (ExecutionException e) {
            throw new IOException(
                    "the export failed: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
    }

    private static void joinParts(List<ShardRange> ranges, List<Future<Path>> parts, ExportFormat format, Path file)
            throws IOException, InterruptedException, ExecutionException {
        try (OutputStream output = Files.newOutputStream(file)) {
            RowWriter writer = format.createHistoryWriter();
            for (ShardRange range : ranges) {
                range.toRow().forEach(writer::putValue);
                writer.endRow();
            }
            output.write((format.formatHistoryHeader() + writer.finishText()).getBytes(StandardCharsets.UTF_8));
            for (Future<Path> part : parts) {
                Files.copy(part.get(), output);
                Files.delete(part.get());
            }
        }
    }

    private Path writeShard(ShardRange range, ExportFormat format, Path directory, ExecutorService formatters)
            throws IOException, InterruptedException, ExecutionException {
        Path file = directory.resolve("shard-" + range.shard());
        HistoryQuery query = new HistoryQuery(
                range.shard(), Protocol.ALL_INSTRUMENTS, HistoryView.STABLE, range.after(), Integer.MAX_VALUE);
        Queue<Future<byte[]>> formattedPages = new ArrayDeque<>();
        try (OutputStream output = Files.newOutputStream(file)) {
            for (Future<HistoryPage> nextPage = history.apply(query); nextPage != null; ) {
                HistoryPage page = nextPage.get();
                List<HistoryPage.Event> events = page.events().stream()
                        .filter(event -> event.timestamp() <= range.throughTimestamp())
                        .toList();
                if (page.endReached() && page.frontier() < range.throughTimestamp()) {
                    throw new IllegalStateException("the node that serves shard " + range.shard()
                            + " is behind the end of the range; try again");
                }
                boolean complete =
                        page.endReached() || events.size() < page.events().size();
                nextPage = complete ? null : history.apply(query.withAfter(page.nextCursor()));
                formattedPages.add(formatters.submit(() -> formatter
                        .formatEvents(events, format.createHistoryWriter())
                        .getBytes(StandardCharsets.UTF_8)));
                while (formattedPages.size() > (complete ? 0 : FORMATTER_THREAD_COUNT)) {
                    output.write(formattedPages.remove().get());
                }
                eventCount.add(events.size());
            }
        }
        return file;
    }
}
