package dev.mulberry.audit.recorder;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import dev.mulberry.audit.record.CommandResult;
import dev.mulberry.audit.record.ExportRecord;
import dev.mulberry.audit.record.ExportRecord.Boundary;
import dev.mulberry.audit.record.ExportRecord.Row;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Writes a series of exports with {@code --after}, from one site after another. */
public final class ExportRecorder {
    private static final Duration EXPORT_INTERVAL = Duration.ofSeconds(5);

    private static final int FAULT_WAIT_SECONDS = 2;
    private static final int FINAL_WAIT_SECONDS = 30;

    private final ClusterConfiguration cluster;
    private final Path directory;
    private final List<Path> files = new ArrayList<>();
    private final Map<Path, Long> throughTimestampsByFile = new HashMap<>();
    private final FollowRecorder follower;
    private final FutureTask<?> exportTask;

    /** Starts to export every few seconds, for {@code duration}. */
    public ExportRecorder(ClusterConfiguration cluster, Path directory, Duration duration) {
        this.cluster = cluster;
        this.directory = directory;
        follower = new FollowRecorder(cluster, directory, duration);
        exportTask = new FutureTask<>(() -> {
            exportDuringFaults(duration);
            return files;
        });
        Thread.startVirtualThread(exportTask);
    }

    /** An export may fail during the faults. It must then leave no file, or the next one fails too. */
    private void exportDuringFaults(Duration duration) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        for (int attempt = 0; System.nanoTime() - deadlineNanos < 0; attempt++) {
            Thread.sleep(EXPORT_INTERVAL);
            var _ = attempt % 2 == 0
                    ? continueSeries(attempt % Protocol.MAX_SITE_COUNT)
                    : continueThroughPresent(attempt % Protocol.MAX_SITE_COUNT, FAULT_WAIT_SECONDS);
        }
    }

    /** Ends the series at the first of {@code liveSites}, repeats it at the last, audits it and reads it. */
    public ExportRecord finishSeries(List<Integer> liveSites)
            throws IOException, InterruptedException, ExecutionException {
        exportTask.get();
        List<CommandResult> commands = new ArrayList<>(List.of(
                continueThroughPresent(liveSites.getFirst(), FINAL_WAIT_SECONDS),
                addExport(liveSites.getFirst(), List.of())));
        List<String> mismatchedFiles = new ArrayList<>();
        Map<Integer, List<Row>> rowsByShard = new HashMap<>();
        List<Boundary> boundaries = new ArrayList<>();
        for (Path file : files) {
            Path copy = directory.resolve("copy-" + file.getFileName());
            commands.add(exportHistory(copy, liveSites.getLast(), List.of("--same-range-as=" + file)));
            if (!Files.exists(copy) || Files.mismatch(file, copy) >= 0) {
                mismatchedFiles.add(file.toString());
            }
            readRows(file, rowsByShard);
            Long throughTimestamp = throughTimestampsByFile.get(file);
            if (throughTimestamp != null) {
                boundaries.add(new Boundary(
                        throughTimestamp,
                        rowsByShard.values().stream().mapToLong(List::size).sum()));
            }
        }
        commands.add(CommandRunner.runCommand(
                Stream.concat(Stream.of("audit"), files.stream().map(Path::toString))
                        .toList()));
        return new ExportRecord(rowsByShard, commands, mismatchedFiles, boundaries);
    }

    /** Returns, by shard, the rows that {@code --follow} wrote. */
    public Map<Integer, List<Row>> finishFollowing(int site)
            throws IOException, InterruptedException, ExecutionException {
        Map<Integer, List<Row>> rowsByShard = new HashMap<>();
        readRows(follower.finishFile(site), rowsByShard);
        return rowsByShard;
    }

    /** Adds an export of what is stable at {@code site} to the series, if it succeeds. */
    public CommandResult continueSeries(int site) throws IOException, InterruptedException {
        return addExport(site, List.of("--partial"));
    }

    private synchronized CommandResult continueThroughPresent(int site, int waitSeconds)
            throws IOException, InterruptedException {
        long timestamp = Observation.readWallNanos();
        CommandResult result =
                addExport(site, List.of("--through=" + Instant.EPOCH.plusNanos(timestamp), "--wait=" + waitSeconds));
        if (result.hasSucceeded()) {
            throughTimestampsByFile.put(files.getLast(), timestamp);
        }
        return result;
    }

    private synchronized CommandResult addExport(int site, List<String> endOptions)
            throws IOException, InterruptedException {
        Path file = directory.resolve("export-" + files.size() + ".csv");
        List<String> options = new ArrayList<>(endOptions);
        if (!files.isEmpty()) {
            options.add("--after=" + files.getLast());
        }
        CommandResult result = exportHistory(file, site, options);
        if (result.hasSucceeded()) {
            files.add(file);
        }
        return result;
    }

    private CommandResult exportHistory(Path file, int site, List<String> options)
            throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of(
                "history",
                "export",
                "--site=" + Protocol.formatSite(site),
                file.toString(),
                "--config=" + cluster.file()));
        arguments.addAll(options);
        return CommandRunner.runCommand(arguments);
    }

    private static void readRows(Path file, Map<Integer, List<Row>> rowsByShard) throws IOException {
        try (CsvReader<NamedCsvRecord> reader = CsvReader.builder().ofNamedCsvRecord(file)) {
            for (NamedCsvRecord row : reader) {
                if (!row.getField("type").equals("EXPORT_RANGE")) {
                    rowsByShard
                            .computeIfAbsent(Integer.valueOf(row.getField("shard")), _ -> new ArrayList<>())
                            .add(parseRow(row));
                }
            }
        }
    }

    private static Row parseRow(NamedCsvRecord row) {
        return new Row(
                row.getField("event_id"),
                ChronoUnit.NANOS.between(Instant.EPOCH, Instant.parse(row.getField("time"))),
                row.getField("type").intern(),
                parseField(row, "request_id", Long::parseLong),
                parseField(row, "posting_request_id", Long::parseLong),
                parseField(row, "price", Prices::parse),
                parseField(row, "quantity", Long::parseLong));
    }

    private static long parseField(NamedCsvRecord row, String column, ToLongFunction<String> parser) {
        String text = row.getField(column);
        return text.isEmpty() ? 0 : parser.applyAsLong(text);
    }
}
